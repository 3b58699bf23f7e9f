# A grouped request wrote a member's re-addition before its redaction

**Found by** an independent model-run test of [the grouping](../grouped-memberships.md), which had introduced it.

**Symptom** Another sender's older removal was superseded, and the member read the text that followed it.

**Cause** A membership that repeated its value was written before the documents. That raised its version.

**Fix** The grouping is removed.

**Test** `TestMembershipsOfASplitOrgExposeNoLateText`.

**Cost** Each alternation costs a commit again.
