# With typos, a later page omitted documents that have the typed word

**Found by** an independent model-run check of a recorded history.

**Symptom** No readable document had `upgarde` at the first page. One that was written afterwards was missing from the next page and its `total`, which was not stale.

**Cause** A word without documents was replaced by its corrections, and a cursor keeps that count.

**Fix** The typed word always stays an alternative. That removes a condition.

**Test** `search.TestLaterPageFindsATypedWordThatNoDocumentHadAtTheFirst`.

**Cost** It acts from cluster version 2. Each such word adds a term to look up, to the explanation, and to the 32 terms above which a query has no boosts.
