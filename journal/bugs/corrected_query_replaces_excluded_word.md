# `corrected_query` corrected an excluded word

**Found by** an independent model-run test of open leads.

**Symptom** `printr -(printr toner)` reported `printer -(printer toner)`, which excludes hits that were shown.

**Cause** The router found the corrected words again by their text, and ignored the negation of a group.

**Fix** A correction has the offsets of the words that the parser chose, and only those change. That also keeps a repetition of the word that is part of a synonym.

**Test** `search.TestTyposFindWhatTheCorrectedQueryFinds`.

**Cost** A few bytes in a cursor for each corrected word. It acts from cluster version 2.
