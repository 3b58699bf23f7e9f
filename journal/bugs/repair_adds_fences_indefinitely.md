# `repair` could add the same fences indefinitely

**Found by** reading. A mock router then showed it; no real cluster was run.

**Symptom** With several `--stuck-version` flags on a register of 64 fences, the command kept beginning repairs.

**Cause** Each begin there joins two fences. The command took a joined fence for a missing one, or for one whose range it had to narrow, which dropped the other half.

**Fix** It remembers each fence that has once had its requested range.

**Test** `cli.TestRepairCommandBeginsOnceForEachFenceThatIsJoinedLater`.

**Cost** None.
