# A mistake that an earlier release repaired could not be fenced

**Found by** an independent model-run test of operations.

**Symptom.** After an upgrade, a repeated mistake that 6ac343d had repaired revived a deleted document and a revoked ACL. The manual claimed a fence, and `repair` refused
a register that was not stuck.

**Cause.** That release stored only the midpoint of the repair's version and the stuck one, and 0.1.0 stored neither.

**Fix.** A begin with `add_fence` (`genswitch repair --add-fence`) fences a range that the register does not have. The upgrade step lists the registers from the feed's
`reset_*` lines. It needs cluster version 2, since the field changes a record's result.

**Rejected.** Deriving a fence from the midpoint M: the stuck version is at most 2M, so a source whose correct versions are timestamps would be fenced for decades. 5489277e also
drops M at the register's next write. For that reason `repair --list` does not list such registers: it would miss most of them.

**Limit.** Nothing protects a register until the operator has run the step. A repeated mistake that would revoke closes its register, since its value is unknown.

**Test.** `e2e.TestRepairCommandLeavesNoNamedMistake`, `router.TestAddedFenceNeedsClusterVersion2`, and the script, which now runs the upgrade step and expects the same result.

**Cost.** One field of a log record.
