# Alternating memberships and ACLs delayed a split organization's revocation by seconds

**Found by** measurements of ordered bulk requests. [An earlier remedy](../deferred-edits.md) covered only edits, leaked twice, and was deleted.

**Symptom** Each alternation cost a commit, so a revocation behind 8,000 waited for about 10 s. It now takes 0.9 s, and 0.7 s behind sorted lines (one run on two shared cores).

**Cause** A membership change is ordered with the lines of every partition of its organization.

**Fix** Beyond 16 alternations in a window, the router closes the memberships that change, writes all documents in order, and then writes those memberships. It uses the operation of withheld lines. A line that closes nothing keeps its position.

The deferral wrote grants early and hid documents against them, so a late write of another sender could end the hiding. Here a closed membership grants only what both of its values do, and opens only at its last version. An addition and a removal with one version keep the strict order.

**Wrong at first** A membership that repeated its value was written in the first round, [which leaked](grouped_membership_supersedes_late_removal.md).

**Limit** Alternations with unchanged memberships, as in a repeated request, still cost a commit each (`alternating_unchanged_members_delay_revocation`).

**Test** `TestAlternatingMembershipsOfASplitOrgShareRecords`, `TestGroupedMembershipsExposeNoLaterText`, and half of the seeds of every model test of `ingest`.

**Cost** A changed membership is written twice, and appears as closed in between, or until its retry after a failure. Cluster version 1 and the earlier Go client keep the strict order.
