# In an import, a put passed an attribute update that ended after a brace

**Found by** the model-run test of the later fixes.

**Symptom** The update was to redact an attribute, which a later put with a wider ACL then exposed.

**Cause** That of [a truncated line](import_takes_truncated_line_for_put.md), which the first fix recognized by its last byte.

**Fix** See that entry.

**Test** The case of this name.

**Cost** See that entry.
