# The released importer lost the rest of its batch behind an ID with half of a surrogate pair

**Found by** the model-run test of the fixes to bulk requests and imports. No release had it.

**Symptom** The organization's later documents in that request got 400.

**Cause** `isIgnoredForEarlierClient` decoded the line strictly before it checked for a missing ID. [The deleted exemption](../lines-without-id.md) had hidden that.

**Fix** It checks the scope first.

**Test** `router.TestSendersOfTheEarlierRuleAreProtected`, and the case of this name.

**Cost** None.
