# A query that repeated its prefixes thousands of times got 503

**Found by** a model-run test of [the longest queries](emoticon_ends_group.md).

**Symptom** 16 KiB of `(a* OR -a*)(b* OR -b*)...` ran into the timeout of 7.5 s on 100,000 documents.

**Cause** Each occurrence of a prefix or a phrase in a nested expression was matched again.

**Fix** One that the query has 8 times or more is matched once for each segment, and its bitmap is kept until that segment is done. The search reserves those bitmaps. No answer changes, so it acts at once.

**Test** `search.TestRepeatedPrefixesAndPhrasesAreMatchedOnce`, which counts work. `BenchmarkExpensiveQueries`, on 30,000 documents and one run each:

| Query | Before | After |
| --- | --- | --- |
| `repeated-prefixes` | 17.8 s | 1.0 s |
| `repeated-longer-prefixes` | 4.2 s | 0.9 s |
| `repeated-phrases` | 2.2 s | 0.04 s |

**Cost** A bit for each document and repeated item. The time of any long query still grows with the text, as the manual says.

**Rejected** A limit on prefixes would refuse queries that work today, and would not cover phrases. Keeping every result from its second use would read whole lists for `(rare a*) OR (other a*)`, which now only seeks.
