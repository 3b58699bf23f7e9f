# An import from OpenSearch dropped a denial under `NAME.`, or behind 255 characters

**Found by** the model-run test of clients.

**Symptom** OpenSearch hid two tickets from a user, who found both after the import.

**Cause** OpenSearch ignores the final periods of a member's name, and its standard analyzer divides a token after 255 characters. The import did neither.

**Fix** The import refuses a hit with an unmapped path that differs from a deny path only in such periods, or with a longer denial in a `text` field.
The first fix removed the periods from every name, which [broke paths that have them](hit_import_misses_field_with_final_period.md).

**Test** `opensearch.TestDenialBelowANameWithFinalPeriodsIsMappedOrRefused` and `TestTextDenialIsRefusedIfTheAnalyzerDividesIt`. The finder's script passed the first fix, and is not kept, since it starts OpenSearch.

**Cost** None.
