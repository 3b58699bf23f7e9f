# An import dropped the field `position` of a plain document

**Found by** an independent model-run test of the clients and tools.

**Symptom.** `{"id": 1, "position": "3"}` was applied, although any unlisted field must refuse the line.

**Cause.** The import left unknown fields to the router, which accepts those of the feed on a put, `repair` and `past_writes` included.

**Fix.** The import checks the field names of a plain document itself.

**Test.** `TestPlainDocumentWithAFieldOfTheFeedIsRefused`.

**Cost.** A plain document is scanned once more.
