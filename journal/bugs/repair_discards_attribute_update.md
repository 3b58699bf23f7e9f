# A repair that ended in a delete discarded a later attribute update

**Found by** an independent model-run check of request histories, and by one of backups (`repair_with_delete_drops_attribute_update`).

**Symptom** A delayed put then showed older attributes.

**Cause** Later updates were checked only if a put won, but removed in every case.

**Fix** An update above the winning write is a 409, whichever write wins.

**Test** `TestRepairThatEndsInADeleteKeepsALaterAttributeUpdate`.

**Cost** None.
