# An import from OpenSearch denied `user:17.0`

**Found by** an independent model-run test of the connectors.

**Symptom** A `long` field that a data frame had written as `17.0` denied user 17 in OpenSearch, and nobody after the import.

**Cause** A principal took the number's literal from `_source`.

**Fix** A number with a zero fraction and up to 15 digits becomes an integer, and any other fraction or exponent refuses the hit, except OpenSearch's own form of such a number, as in `1.2345678E7`. A string such as `"17.0"` in a numeric field is covered by `opensearch_import_drops_deny_list`.

**Test** `TestNumberForPrincipalIsAnExactInteger`.

**Cost** None.
