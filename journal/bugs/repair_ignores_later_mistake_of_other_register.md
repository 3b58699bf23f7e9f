# `genswitch repair` ignored a later mistake of the other register

**Found by** an independent model-run test of the fixes of repairs.

**Symptom.** The text was stuck 5 ms above the ACL's named version. The command printed only the ACL, exited with 0, and a new reader saw the unredacted text.

**Cause.** For a register without a line, [the first fix](repair_succeeds_with_superseded_acl.md) looked only inside the named range, to spare sources whose other register has correct timestamps.

**Fix.** That exception is gone: every kept version from `--min-stuck-version` on needs a line that has or exceeds it.

**Test.** `e2e.TestRepairCommandLeavesNoNamedMistake`.

**Cost.** Such a source must print both registers.
