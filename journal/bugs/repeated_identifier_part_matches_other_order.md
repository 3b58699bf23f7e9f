# A query matched the parts of an identifier in another order

**Found by** a review of [the part markers](phrase_matches_parts_of_other_words.md).

**Symptom** Under `identifier_parts`, `set.http.set` found `httpSetHttp`, and `getUserId` found `getUserNameByUserId`.

**Cause** Parts share one position, and only their pairs record their order. Two pairs could meet at different occurrences of a repeated part.

**Fix** A token has a marker for each repeated part, and one for the two pairs around each of its occurrences. A sequence passes through such a part only with that marker.

**Test** `TestSequenceDoesNotContinueFromAnotherOccurrenceOfAPart`; `TestEveryRunOfRepeatedPartsIsFound` guards against lost hits.

**Cost** Further postings only for identifiers that repeat a part, and two more term lookups for each part of a query after the second. The analysis version already differs from that of every release.

**Superseded** These markers ordered only three complete parts. [Ordinals](repeated_identifier_pair_matches_other_order.md) have replaced them.
