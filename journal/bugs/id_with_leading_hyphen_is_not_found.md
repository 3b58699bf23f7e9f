# An ID with a leading hyphen was not found

**Found by** an independent model-run test of public bug reports.

**Symptom** The query `-Kq3xYwBv7mT2cPd9aZe` did not find the document with that ID.

**Cause** The ID was looked up only for a query with a scored term, and this one is an exclusion.

**Fix** It is looked up for every query that is no listing.

**Test** `search.TestADocumentIDMayBeQuotedOrTypedAsAPrefix`, `e2e.TestExpandedQueriesAgreeInWholeAndSplitOrganizations`.

**Cost** It acts from cluster version 2.
