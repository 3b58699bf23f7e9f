# An import dropped a denial beside a recent letter

**Found by** the model-run test of [the fix for mixed scripts](opensearch_import_drops_denial_of_mixed_scripts.md).

**Symptom** A `text` field with U+A7C8 between `ann` and `bob` hid a ticket from ann in OpenSearch, but not after the import.

**Cause** The accepted scripts came from Go's Unicode tables. The tokenizer's are older, so it divides at 327 of their characters.

**Fix** A value must also lie in three fixed ranges. They exclude all 987 values on which the test had found a difference, among 16,227.

**Test** The script, and `opensearch.TestTextDenialIsRefusedIfTheAnalyzerDividesIt`.

**Cost** A name with a letter of another block, such as a Latin ligature, needs `PATH.keyword`. A later Go can add letters within those ranges.
