# An import from OpenSearch dropped some denials of an alias or a multi-field

**Found by** an independent model-run test of the connectors' fixes.

**Symptom** An alias of a `double` field lost the ID 12345678, and a multi-field lost the values of a dotted key beside an object.

**Cause** `fields` returned `1.2345678E7`, whose error was ignored, and only one of the two spellings of the path.

**Fix** The origins are read from `_source`, as in `opensearch_import_drops_copied_denial`, so `17.0` below a `.keyword` path also denies user 17. An unreadable indexed value refuses the hit unless `_source` has all origins. The form `1.2345678E7` is an integer below 10^15.

**Test** `cli.TestImportFromOpenSearch/ReadsDenialOrigins` and `TestNumberForPrincipalIsAnExactInteger`.

**Cost** None.
