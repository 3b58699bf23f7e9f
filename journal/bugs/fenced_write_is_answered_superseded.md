# The manual promised 409 for a fenced write that is superseded

**Found by** an independent model-run test of recorded histories.

**Symptom.** A fenced version below the stored one got 200 `superseded`.

**Cause.** The manual was wrong. The write changes nothing, and a later value does exist.

**Fix.** The manual says so. Answering 409 was rejected: a late, outdated revocation would close its register, and a late edit would withhold the lines after it.

**Test.** The script, which compares the answer with the manual.

**Cost.** None.
