# An import with a nested deny path needed expensive queries

**Found by** an independent model-run test of the connectors' fixes.

**Symptom** With `search.allow_expensive_queries: false`, every search got 400.

**Cause** The first fix of `opensearch_import_drops_deny_list` added a `nested` query to each search.

**Fix** The mappings replace that query; see `opensearch_import_drops_copied_denial`.

**Test** `cli.TestImportFromOpenSearch/ReadsDenialOrigins`.

**Cost** A path in a `flat_object` within a nested object still needs one `nested` query, which detects a misspelling.
