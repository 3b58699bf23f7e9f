# An import from OpenSearch dropped the denials that an analyzer derives

**Found by** an independent model-run test of the clients and connectors.

**Symptom** A `text` field with `"Bob"` or `"bob, eve"` hid a ticket from bob in OpenSearch, but not after the import.

**Cause** A hit has only the unanalyzed value.

**Fix** Such a value is also denied in lowercase. One that may be a list refuses its hit, and an analyzer other than `standard` or `keyword` stops the import.

**Rejected** Denying every term: `team-1` would silently deny the group `1`. `_analyze` needs a further permission.

**Test** `cli.TestImportFromOpenSearch/ReadsComputedDenials`.

**Cost** A name with a space needs `PATH.keyword`. A list that is joined by one of `_.@:-` counted as one ID, [which leaked](opensearch_import_drops_part_of_hyphenated_denial.md).
