# In an import, a put passed a truncated `set_acl`

**Found by** the model-run test of the fixes to bulk requests and imports.

**Symptom** A `set_acl` with sorted keys ended within its `id`. A later put repeated the older, wider ACL, and its text was readable. 5489277e does the same.

**Cause** A line with `"id"` and without `op` counted as a put, also if it was truncated. [Puts may pass a put without an ID](../lines-without-id.md).

**Fix** A truncated line without a readable `op` or `id` concerns its whole organization.

**Test** The case of this name.

**Cost** Such a line withholds its organization's later records.
