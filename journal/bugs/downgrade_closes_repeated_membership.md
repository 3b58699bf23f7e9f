# During a downgrade, an invalid line closed the memberships that its request only repeated

**Found by** an independent model-run test of the operator's tools, on the first version of withholding.

**Symptom** With new routers and nodes of 5489277e, an invalid put and a repeated `add_member` locked that member out.

**Cause** At cluster version 1, a withheld line closes its register whatever its value. The router left it to the leader to omit those that revoke nothing, which an earlier leader does not. Its author had accepted that, since an upgrade replaces the nodes first. So does a downgrade.

**Fix** At cluster version 1, the router reads the register with calls that 5489277e has, and omits the line itself.

**Test** `ingest.TestWithheldLinesOnlyRevoke` at cluster version 1, `e2e.TestWithheldLinesOfClusterVersion1CloseOnlyWhatTheyRevoke`.

**Cost** Until the finalization, two reads for each withheld ACL or membership. If they fail, the register is closed.
