# An edit added only letters near those of the word

**Found by** an independent model-run test of search answers.

**Symptom** `haslo` did not find `hasło`.

**Cause** `EditMatcher` added only letters from the blocks of 256 code points that the word spans.

**Fix** It also adds every letter of the word's scripts, and combining accents. Allowing all letters was rejected without a measurement: the automaton would visit each first character of a Chinese dictionary.

**Test** `search.TestAnEditAddsAnyLetterOfTheScript`, `search.TestEditMatcherFindsExactlyTheNeighbors`.

**Cost** It acts from cluster version 2.
