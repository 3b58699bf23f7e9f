# An import dropped the denials of the parts of `mary-ann`

**Found by** the model-run check of [the fix for analyzed denials](opensearch_import_ignores_analyzed_denial.md).

**Symptom** A `text` field with `mary-ann` hid a ticket from ann in OpenSearch, but not after the import, which succeeded.

**Cause** That fix took a value with any of `_.@:-` for one ID, although the standard analyzer divides it at `-`, at `@`, and at a `.` or `:` beside a digit.

**Fix** Such a value refuses its hit, as a list does. The import cannot know whether the filters used the terms or `PATH.keyword`, and the error names that path. Denying every term would still silently deny the group `1` for `team-1`.

**Test** The script, and `opensearch.TestTextDenialIsRefusedIfTheAnalyzerDividesIt`.

**Cost** UUIDs and e-mail addresses need `PATH.keyword`. An index without such a field must be imported from a file of hits.
