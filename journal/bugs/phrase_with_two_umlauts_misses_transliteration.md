# A phrase with two umlauts missed its transliteration

**Found by** an independent model-run test of search answers.

**Symptom** `"Jürgen Müller"` did not find `Juergen Mueller`.

**Cause** Each alternative respelled one token.

**Fix** Up to three more alternatives respell all single tokens, join all hyphenated ones, or do both. A text that respells only two of three tokens is still not found by the phrase.

**Test** `search.TestPhraseFindsAllItsRespellingsTogether`.

**Cost** It acts from cluster version 2.
