# An import from OpenSearch dropped a denial under `NAME.`, or behind 255 characters

**Found by** the model-run test of clients.

**Symptom** OpenSearch hid two tickets from a user, who found both after the import.

**Cause** OpenSearch ignores the final periods of a member's name, and its standard analyzer divides a token after 255 characters. The import did neither.

**Fix** The import ignores those periods too, and refuses a hit with a longer denial in a `text` field.

**Test** `opensearch.TestDenialIsReadBelowANameWithFinalPeriods` and `TestTextDenialIsRefusedIfTheAnalyzerDividesIt`. The finder's script passed, and is not kept, since it starts OpenSearch.

**Cost** None.
