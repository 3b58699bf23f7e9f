# A phrase did not match across an emoji

**Found by** an independent model-run test of the search engine.

**Symptom** Under `words`, `"Windows 11"` missed `Windows®️ 11`, which 6ac343d found.

**Cause** [To be found](k18_presets_lose_hits.md), a symbol with a presentation selector had become a token, and so took a position.

**Fix** After the filters, it becomes a variant of the previous token. A word or phrase of a query ignores its emoji unless it has nothing else.

**Test** `TestPhraseSkipsEmoji`, `TestAnalyzerAttachesEmojiLikeAnalyze`.

**Cost** Generations with `words` are indexed again at the upgrade, also from 954f6d7, and each text is scanned twice more. The snippet for an emoji is cut around the previous token, so it can lack a distant emoji.
