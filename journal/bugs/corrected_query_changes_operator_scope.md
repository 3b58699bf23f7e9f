# An inserted space changed the scope of an operator

**Found by** an independent model-run test of public bug reports.

**Symptom** `vpn OR supportteam` reported `vpn OR support team`, which has other hits.

**Cause** The suggestion was pasted in place of the word.

**Fix** The first parse records whether an operator applies to the word, and two words then get parentheses. The search and `corrected_query` use one function for that. A part of a split that is spelled like a keyword is written in lower case.

**Test** `search.TestTyposFindWhatTheCorrectedQueryFinds`, `search.TestTyposKeepTheHitsOfTheTypedAndTheCorrectedQuery`.

**Cost** The two words no longer need to be adjacent in a hit. It acts from cluster version 2.
