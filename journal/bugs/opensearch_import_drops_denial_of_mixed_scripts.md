# An import dropped the denials that the analyzer divides between scripts

**Found by** the model-run test of [the fix for `mary-ann`](opensearch_import_drops_part_of_hyphenated_denial.md).

**Symptom** A `text` field with `ann和bob`, `annさん` or `ann²` hid a ticket from ann in OpenSearch, but not after the import.

**Cause** Any sequence of letters, marks and numbers counted as one term.

**Fix** Only decimal digits and the letters of eight alphabetic scripts do, with marks only after a letter. Any other value refuses its hit.

**Test** The script, and `opensearch.TestTextDenialIsRefusedIfTheAnalyzerDividesIt`.

**Cost** A name in any other script needs `PATH.keyword`, even if the analyzer would keep it whole.
