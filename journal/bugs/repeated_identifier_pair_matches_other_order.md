# A query changed between occurrences of a repeated pair of parts

**Found by** a model-run review of [the markers for repeated parts](repeated_identifier_part_matches_other_order.md).

**Symptom** Under `identifier_parts`, `getUserNameId` and `getUserNameI*` found `getUserNameByUserNameId`, and `"the user list"` found `the userByUser list`.

**Cause** The markers ordered three parts at a time. A part at both ends of a token passed for the whole token.

**Fix** A token that repeats a term stores each variant with the ordinal of its first part. A search keeps the ordinals at which the sequence can end as a bitmap, and shifts it with each pair.
It looks those terms up only for a document with such a token, so a query does not hold 32 terms for each part. A word in the middle of a phrase needs a marker for the whole token.

**Test** `TestSequenceStaysInOneRunOfARepetitiveToken`. `TestPartsMatchExactlyWhereTheyAreAdjacent` compares random words, phrases and prefixes with a substring search.

**Cost** Generations with `identifier_parts` are indexed again at the upgrade, also from 954f6d7. Each identifier has one or two more postings. In single runs on a busy machine, an identifier query over 20,000 documents
that all have such a token took 70 to 140 ms instead of 35 to 55. A query of 32 equal parts over one 8 MB body of nothing but those parts took 2 to 12 s instead of 0.02 to 3. It passes checkpoints, so its timeout ends it.

**Failed attempts** The first version lost hits under a scheme that names the filter twice, as a comparison of 160,000 random queries with the old code showed. That scheme doubled a query's parts, and had
already missed most spellings. The filter now skips a token that has parts.
