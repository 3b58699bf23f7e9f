# A synonym entry lacked its other spellings

**Found by** an independent model-run test of public bug reports.

**Symptom** With `["Wi-Fi", "wlan"]`, `wlan` missed `wifi`, and `wifi` missed `wlan`.

**Cause** The thesaurus kept only the first alternative of an entry.

**Fix** All spellings of an entry, and its compound, are keys and variants. Several typed words match a key in any combination of their spellings. Entries such as `Kühlung` and `Kuhlung`, whose first terms are equal, both stay.

**Test** `search.TestSynonymEntryStandsForAllItsSpellings`, `search.TestSynonymFindsEveryHitOfEachQuotedEntry`.

**Cost** Larger thesauri, and more terms in such queries. It acts from cluster version 2.
