# An import trusted the integer organization at the end of a truncated line

**Found by** the model-run test of the later fixes.

**Symptom** A `set_acl` of organization 1734 ended after `"org": 17`. A later put passed it, and was readable.

**Cause** That of [a truncated ID](import_trusts_truncated_integer_id.md), whose first fix covered only the ID.

**Fix** A numeric name counts [only before a comma or a brace](import_trusts_truncated_integer_before_nul.md).

**Test** The case of this name.

**Cost** None.
