# One organization's feed requests failed the cluster's export

**Found by** an independent model-run test of other tests' leads.

**Symptom** An organization's admin opened 500 snapshots a second, and an export over a slow link kept losing its own.

**Cause** A replica keeps 64 snapshots, and discarded the one that expired first, whoever owned it.

**Fix** It discards among those of the owner that has most. An owner is one organization or all, for the feed or for cuts.

**Test** `replica.TestOneOrganizationEvictsOnlyItsOwnSnapshots`.

**Cost** None. An organization's own cuts can still evict the cluster's in a partition that holds only that organization.
