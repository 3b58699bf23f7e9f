# In an import, a put passed a truncated `set_acl`

**Found by** the model-run test of the fixes to bulk requests and imports.

**Symptom** A `set_acl` with sorted keys ended within its `id`. A later put repeated the older, wider ACL, and its text was readable. 5489277e does the same.

**Cause** A line with `"id"` and without `op` counted as a put, also if it was truncated. [Puts may pass a put without an ID](../lines-without-id.md).

**Fix** Only plain documents pass malformed JSON without a readable `op` or `id`. The first fix treated a line without a final brace specially, and [three](import_takes_malformed_set_acl_for_put.md) [other](import_put_passes_update_truncated_after_brace.md) [inputs](import_trusts_truncated_integer_id.md) still leaked.
If no put could pass such a line, one unescaped line break in a dump would stop its import.

**Test** The case of this name.

**Cost** Such a line withholds its organization's later lines with `op`. In an input that mixes both forms, a plain document still passes it.
