# `genswitch repair` dropped a version that it was given

**Found by** an independent model-run test of writes and permissions.

**Symptom.** The content had one mistaken version and awaited another. The command named both and exited with 0, but the second one later revived the deleted document.

**Cause.** The first begin clears the awaited versions, so the second flag matched nothing and was ignored. The other order discards the stored version instead.

**Fix.** A named version that no register has fenced is [added](repair_by_6ac343d_has_no_fence.md) to each register that has the fence of another one. The rule reads only the
registers, so it also holds in a repeated run. If adding fails, as at cluster version 1, the value is repaired and the command exits with 4.

**Rejected.** One range from the lowest to the highest named version would fence correct versions between two mistakes.

**Test.** `e2e.TestRepairCommandLeavesNoNamedMistake`.

**Cost.** One more epoch for each such version.
