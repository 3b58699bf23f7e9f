# The finalization ended the cursors of a token that may read the recency attribute

**Found by** an independent model-run test of this round's fixes.

**Symptom** A token with `"attributes": ["updated"]` got 410 for a cursor from before `upgrade finalize`, although its boost by `updated` was unchanged.

**Cause** The [refusal of cursors that reveal the attribute](scores_reveal_unlisted_recency_attribute.md) did not test whether the scope lists it.

**Fix** The router reads the attribute from the scheme of the cursor's generation and organization.

**Test** `router.TestEverySearchOfATokenHasItsScopeAndVersion2`.

**Cost** Each page of such a cursor parses the scheme.
