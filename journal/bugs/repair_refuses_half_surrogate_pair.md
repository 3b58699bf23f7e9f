# A repair refused a text that a bulk request accepts

**Found by** an independent model-run test of access and limits.

**Symptom.** A body that was truncated within an emoji got 400 from the completion, and the document stayed hidden.

**Cause.** Lone surrogates were replaced only in the members of the outermost object, and the line is nested in `write`.

**Fix.** The same rule applies to that line. Synonyms, compared queries and the bounds of range facets still get a 400 that names the field; none of those leaves anything hidden.

**Test.** `router.TestRepairAcceptsHalfOfASurrogatePairOnlyInAText`.

**Cost.** None.
