# A `set_acl` that reopened a closed ACL awaited no edit

**Found by** an independent model-run test of writes and permissions.

**Symptom** An ACL was closed, and a put added a password. A `set_acl` with the earlier lists and `awaited_version` then exposed it.

**Cause** A `set_acl` awaited only if its lists differed from the stored ones. A closed ACL keeps its lists, so equal ones were a grant.

**Fix** From record format 5, a `set_acl` awaits what it names whatever its lists. After an invalid edit it is [withheld](../withheld-lines.md). The script's setup changed, since an invalid line no longer closes an ACL.

**Test** `register.TestScenarios` ("a set_acl awaits its edit even if it repeats the lists").

**Cost** `awaited_version` now also hides a document whose lists are unchanged. It needs cluster version 2.
