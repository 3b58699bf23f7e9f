# `printer's?` missed `printer`

**Found by** an independent model-run test of query analysis.

**Symptom.** Under `english`, punctuation after a possessive lost the hit.

**Cause.** The ending was cut only from the very end of the word.

**Fix.** Any punctuation may follow the ending. A stop word in brackets is optional too.

**Test.** `TestPunctuationMayFollowAPossessive`.

**Cost.** None.
