# One organization's ACL writes got another's revocations refused

**Found by** an independent model-run test of overload.

**Symptom** Beside 1,200 clients that wrote ACLs of 51 KB, 15% of another organization's revocations got 429, and none of its edits.

**Cause** Small permission records passed no limiter on the node, and shared the log's reserve of 8 MiB in order of arrival.

**Fix** They have a fair limiter of 3 MiB. With the 4 MiB of large records, that stays below the reserve.

**Test** `replica.TestPermissionChangesShareTheReserveOfTheLog`.

**Cost** A node has at most 3,072 single permission changes in flight.
