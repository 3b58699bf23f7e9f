# A power loss left a table with an empty parity file

**Found by** an independent model-run test of other tests' leads.

**Symptom** Later damage to that table could not be repaired, and with another node down the partition stopped.

**Cause** The file was not synced, and nothing wrote it again. Tables of earlier releases had none.

**Fix** The file is synced with its table. The verifier also writes a missing or invalid one, once the table has passed.

**Test** `TestParityIsDurableWithItsTable`, `TestVerifierReplacesEmptyParity`.

**Cost** One more sync for each table, and a read of its parity in each pass of the verifier.
