# An import dropped a denial under a flat object's key with a final period

**Found by** the model-run test of the fixes to bulk requests and imports. No release had it.

**Symptom** With `--field 'acl.excl.=deny:user'`, the denied user read the ticket.

**Cause** That of [a path with a final period](hit_import_misses_field_with_final_period.md). OpenSearch keeps such periods in a flat object.

**Fix** The same.

**Test** The case of this name.

**Cost** None.
