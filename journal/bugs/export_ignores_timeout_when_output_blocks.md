# `export -` ignored `--timeout` while its destination was stalled

**Found by** an independent model-run test of backups.

**Symptom.** The command still ran 20 s after its timeout, and 10 s after SIGTERM.

**Cause.** It waited for a blocked write.

**Fix.** The write runs in its own goroutine, and is abandoned when the command's context ends.

**Test.** `transfer.TestCanceledExportAbandonsBlockedOutput`.

**Cost.** One more copy of the output in memory.
