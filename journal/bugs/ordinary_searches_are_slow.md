# Four ordinary searches take 10 to 140 times as long as similar ones

**Found by** model-run tests of the API on 200,000 documents.

**Symptom** An `or` of 48 conditions took 901 ms, a facet of an array 243, `s* c*` 573, and `s*` in three groups 1,253. Similar searches took 4 to 27 ms on the same three busy cores.

**Cause** A filter of more than 16 conditions read no column. A column decoded each distinct array. Several prefixes scored every completion, and so did one whose page did not fill.

**Fix** Up to 256 conditions read columns, and short arrays have a column of their elements. Prefixes have [bounds for each document](../../docs/development/search.md), and groups and permissions narrow the documents first. The searches take 77, 21, 181 and 34 ms.

**Test** The script, which fails for all four on dabfccc8. `TestArraysOfAnyLengthMatchReference` and `prefix_search_test.go` check the results.

**Cost** Two short prefixes can still miss 150 ms on busy cores. Three prefixes of one letter take 240 to 360 ms on 0.34 GB of long documents.
