# In an import, a put passed a malformed `set_acl`

**Found by** the model-run test of the later fixes.

**Symptom** The `set_acl` had single quotes, or another record directly behind its start. A later put repeated the older, wider ACL, and its text was readable.

**Cause** That of [a truncated line](import_takes_truncated_line_for_put.md): without a readable `op`, the line counted as a put.

**Fix** See that entry.

**Test** The case of this name.

**Cost** See that entry.
