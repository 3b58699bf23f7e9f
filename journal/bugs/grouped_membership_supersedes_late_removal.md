# A grouped request wrote a member's re-addition before its redaction

**Found by** an independent model-run test of [the grouping](alternating_lines_delay_revocation.md), which had introduced it.

**Symptom** Another sender's older removal was superseded, and the member read the text that followed it.

**Cause** A membership that repeated its value was written before the documents. That raised its version.

**Fix** The first round only closes. A line whose register stays open keeps its position.

**Rejected** Writing such a line last: a late addition would then outlive the request's repeated removal. Closing it too: an organization that resends its members would lock them out.

**Test** `TestGroupedMembershipsExposeNoLateText`.

**Cost** Unchanged memberships are ordered again.
