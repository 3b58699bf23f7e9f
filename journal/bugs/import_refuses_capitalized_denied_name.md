# `deny` refused `group:NotEveryone`

**Found by** a model-run review of the fixes to the import.

**Symptom** A CSV row that denied `group:NotEveryone` or `group:SecurityGroup:Sales` was refused. 6ac343d imported it.

**Cause** [The check for principals without a separator](import_merges_groups_without_separator.md) ignored case, but `Everyone` and `Group:Sales` are no principals.

**Fix** Inside a group, only the valid, lower-case spelling starts another principal. That also accepts `group:Security Group:Sales`, [but only in `allow`](import_accepts_capitalized_second_principal.md).

**Test** `TestDeniedNameThatIsNotTwoPrincipalsIsAccepted`.

**Cost** None. `group:workgroup:sales` is byte-identical to `group:work` followed by `group:sales`, so denying it still takes a JSON array, as the error says.
