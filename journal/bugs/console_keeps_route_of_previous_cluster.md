# An open console kept a previous cluster's route

**Found by** an independent model-run test of the console.

**Symptom** After a new `init`, it showed g2 as active, although only g1 existed.

**Cause** It ignored every lower epoch as that of a late poll.

**Fix** It ignores one only if a switch has overtaken the poll. Cards and results are also keyed by the snapshot position.

**Test** `console.TestConsoleShowsTrueState`, step "restored cluster".

**Cost** None.
