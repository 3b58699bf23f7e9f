# One organization's bulk delete delayed another's revocation

**Found by** an independent model-run test of the clients.

**Symptom** After 50,000 tickets were deleted, the former requester of another organization's ticket could read it for 24 to 62 s.

**Cause** Each queue of the PostgreSQL feeder was first in, first out across organizations.

**Fix** Each claim starts at the organization after the last one of the previous claim. The cursor is a hash, since a name may not be convertible to UTF-8. In one run of each version, the delay fell from 15.8 to 0.6 s, and the backlog took 17 and 13 s.

**Test** `TestBacklogDelaysNoOtherOrganization`.

**Cost** `upgrade.sql` rebuilds one index. A ticket's revocation still follows the earlier revocations of its own organization.
