# A rare synonym outweighed a hyphenated word

**Found by** an independent model-run test of public bug reports.

**Symptom** `e-mail` ranked the one document with `courriel` above thirty with `e-mail`.

**Cause** A variant was limited by the typed term only if there was just one, and ignored the lower weight of a word with an umlaut.

**Fix** The terms of all spellings of a variant together weigh at most as much as the typed terms do.

**Test** `search.TestRareSynonymRanksBelowTheTypedWord`, `search.TestTicketQueriesMatchReference`.

**Cost** A document with one of an entry's two spellings gets at most half of the typed weight. It acts from cluster version 2.
