# An import trusted a truncated integer before NUL bytes

**Found by** the model-run test of the last fixes.

**Symptom** A `set_acl` of document 1734 had NUL bytes after `"id": 17`. A later put of 1734 passed it, and was readable. 5489277e does the same.

**Cause** [Two earlier fixes](import_trusts_truncated_integer_org.md) looked only at the end of the line.

**Fix** A numeric name of an invalid line counts only if a comma or a brace follows it.

**Test** The case of this name.

**Cost** None.
