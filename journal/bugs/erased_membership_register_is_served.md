# The register of an erased membership was served

**Found by** an independent model-run test of writes and permissions.

**Symptom.** Until the purge, `GET .../register` returned its version.

**Cause.** The read of a membership ignores erasures, and this caller did not check them.

**Fix.** It checks them after the read, like the other callers.

**Test.** `e2e.TestErasedMembershipHasNoRegister`.

**Cost.** None.
