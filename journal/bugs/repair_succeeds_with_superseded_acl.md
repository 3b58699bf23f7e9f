# `genswitch repair` opened a document whose other register was stuck too

**Found by** an independent model-run test of writes and permissions.

**Symptom.** Content and ACL were stuck at different timestamps, and the command named one. It exited with 0, and a revoked user read the repaired text.

**Cause.** The command matched only exact versions, and ignored that the printed ACL was superseded.

**Fix.** The command reads both registers before the source. If the one without a repair has a version from `--min-stuck-version` on that the source does not print or exceed,
it writes nothing, names that version, and exits with 4. The document stays closed.

**Rejected.** Repairing every register whose version is in the range would fence the correct versions of an ACL that counts differently from its content. Failing on a
`superseded` result would be too late, and wrong if a newer write wins after the begin.

**Test.** `e2e.TestRepairCommandLeavesNoNamedMistake`.

**Cost.** A command that prints no ACL now fails if the ACL's version is `--min-stuck-version` or higher, and the reverse.
