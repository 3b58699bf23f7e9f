# A YAML override missed an organization named like a date

**Found by** an independent model-run test of open leads.

**Symptom** `orgs: [2024-01-15]` applied to `2024-01-15T00:00:00Z`, without an error.

**Cause** YAML decoded the name as a time.

**Fix** Every scalar with the timestamp tag keeps its source text.

**Test** `cli.TestNamesThatLookLikeDatesStayText`.

**Cost** None.
