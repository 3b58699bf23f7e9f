# With `typos`, a corrected title outranks the exact one

**Found by** a model-run test of [another lead](../search-limits.md#leads-that-did-not-reproduce).

**Symptom** `title:form` ranks the title `from` above the title `form`, if that document's body has `form`.

**Cause** `title:` changes no score, so the body's `form` counts in full, and the correction makes that document a hit.

**Fix** Open: not reached. [It needs a weight for each field](../search-limits.md).

**Test** The script, an expected failure. In its control, that body has another word.
