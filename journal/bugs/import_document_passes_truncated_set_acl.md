# In an import, a plain document passes a truncated `set_acl`

**Found by** the model-run test of the later fixes.

**Symptom** In an input that mixes both forms, a `set_acl` ends before its `op` and within its `id`. A later plain document with an older ACL is readable. 5489277e does the same.

**Cause** [Such a line may be a plain document](import_takes_truncated_line_for_put.md), which later ones must pass, or one damaged line would stop the import of a dump.

**Fix** Open: tried and failed. Withholding everything after a line without a final brace closed this input, but not its neighbors, and stopped dumps. Noting whether an earlier line had an `op` would cover most mixed inputs, but not one that starts with the damaged line.

**Test** The case of this name, which is expected to fail.

**Cost** None.
