# 2.500 in a spreadsheet's TSV was stored as 2.5

**Found by** an independent model-run test of the clients.

**Symptom.** An amount was a thousand times too small.

**Cause.** The check applied only to semicolons, but spreadsheets write tabs in every locale.

**Fix.** Such a number is also refused after a decimal comma, and with tabs until a number has shown a decimal point.

**Test.** `TestRowsThatCouldBeMisreadAreRefused`.

**Cost.** A database's TSV with three decimals may need `--unquoted`.
