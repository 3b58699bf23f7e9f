# An import refused every hit whose deny path was a target of `copy_to`

**Found by** an independent model-run test of the connectors' fixes.

**Symptom** A hit with only the origin in `_source` was refused.

**Cause** `fields` returned nothing for the target, while the `exists` query matched.

**Fix** See `opensearch_import_drops_copied_denial`.

**Test** `cli.TestImportFromOpenSearch/ReadsDenialOrigins`.

**Cost** None.
