# Widening a fence reopened a mistake inside it

**Found by** an independent model-run test of the operator's tools.

**Symptom.** An earlier mistake had won after a narrow repair. Repeating the repair with a wider range exited with 0, and the revoked user still read the document.

**Cause.** A change of the range discards nothing, and nothing compared the range with the stored version. The [check of the other register](repair_succeeds_with_superseded_acl.md) skipped registers under repair.

**Fix.** From record version 5, such a begin is a `version_conflict`. The command checks every value that a begin has kept, which also protects cluster version 1.

**Test.** `store.TestWiderFenceCannotCoverTheStoredVersion`.

**Cost.** None.
