# In a split organization, a condition inside a synonym lost its hits

**Found by** a model's reading of the fix of [a condition between words](condition_between_words_changes_answer.md).

**Symptom** `single status:open sign on` did not find `sso` if the home partition had no readable document with `status`. The reading had blamed typos, but it happened without them too.

**Cause** The home partition chose the synonym sets and the misspelled words while it still read the condition as a word. Other partitions added the name later.

**Fix** If the merged expansion has more names than the home partition knew, that partition parses the query again with them, and the corrections are counted again. The request reuses `renews_synonyms`.

**Test** `coordinator.TestConditionThatOnlyAnotherPartitionKnowsKeepsTheSynonymsAroundIt`.

**Cost** It acts from cluster version 2. Such a search takes one more call to the home partition, and with typos repeats its counts. Other searches take no further call.
