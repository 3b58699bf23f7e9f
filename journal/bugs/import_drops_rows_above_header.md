# Rows above a CSV header were dropped without a warning

**Found by** an independent model-run test of open leads.

**Symptom.** After `sort` had moved the header down, a revocation above it was skipped with exit code 0.

**Cause.** Every line above the header counted as a title.

**Fix.** A line that resembles a row is refused, and a warning names every other.

**Test.** `TestRowsThatCouldBeMisreadAreRefused` and `TestTitlesAreReported`.

**Cost.** None.
