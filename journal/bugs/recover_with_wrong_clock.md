# One wrong clock gave a recovery a lower number than an earlier one

**Found by** a model-run review of [recovery numbers](recover_interrupted.md). It was not reproduced on real processes.

**Symptom.** By the code: after two recoveries from the same disks, a router that was cut off during the second kept the first one's map, and gave it to the nodes.

**Cause.** Only the clock of the operator's machine ordered the two.

**Fix.** The number uses the median of that clock and those of all survivors, or the later of two.

**Test.** `node.TestRecoveryNumberIgnoresWrongClockOfOperator`.

**Cost.** None. If most of those clocks are wrong, the order can still be: disks from before both recoveries hold nothing else that could give one.
