# A put replaced an attribute update of the same version

**Found by** independent model-run tests of clients, backups and permissions (also `put_replaces_attribute_update_of_equal_version` and `put_replaces_update_of_equal_version`).

**Symptom** Both writes were `applied`, and one version showed two values.

**Cause** A put was compared only with the content.

**Fix** A put with the visible update's version and other attributes is a 409. If both are replayed the put still wins, because earlier backups can hold both.

**Test** `TestPutConflictsWithAttributeUpdateOfItsVersion`.

**Cost** None.
