# A repeated cutover returned `gate_failed` without its checks

**Found by** an independent model-run test of control requests.

**Symptom** A further attempt with the same request ID had no `checks`, so `rebuild` could not tell that waiting would help.

**Cause** Only the attempt that ran the gate had its result.

**Fix** The command's record holds the checks.

**Test** `control.TestRepeatedCutoverReturnsTheChecksOfItsFailedGate`.

**Cost** To keep the map small, the checks lose their `detail` once another cutover has failed its gate.
