# How do scores hide a document that the user cannot read?

## Problem

A user put 12 codes into their own ticket, and searched for each. The one that was also in a private ticket scored lower. The table of statistics hid three occurrences, but only in large organizations,
and it counted chunks, so one long document passed its floor. A user could also add documents until a code was just below the floor.

## Options

| Option | Verdict |
| --- | --- |
| Statistics of the documents that the user may read | The only design that reveals nothing. Rejected without a prototype: it checks an ACL for every posting of every term, needs the principals before the counts, and rules out a table. |
| Statistics of the documents that everyone may read | An organization of private tickets would have none. |
| A table for every organization, as [first planned](statistics-table.md) | Rejected without a prototype. A rebuild would read every dictionary and wait for 40,000 records, an organization of ten documents would write one for each edit, and scores would change after a write's acknowledgement. It hides little more, since a user can change a tenth of a small organization. |
| New noise for each table or query | Repetition averages it away, and replicas would disagree. |
| **One secret offset for each term and organization, on counts of documents** | Chosen. The same function serves counted statistics and tables. It adds no record, no state for an organization, no round and no work to a rebuild of small organizations. Counting stays. |

A user who adds documents learns the sum of a count and its offset, and nothing else. With an offset that is uniform in a range of *W*, the sums with and without one document differ in distribution by 1/*W*.
No distribution over that range does better, and the range sets the floor, so relevance bounds it.

| Detail | Reason |
| --- | --- |
| One frequency for titles and chunks, in documents | One document then adds at most 1, and gives one chance in place of two. It also raised nDCG on Cranfield's tuning half by 3.5% without noise. |
| The key includes the organization | A user could otherwise find the offsets in an organization of their own. |
| A new generation inherits the secret | Each rebuild would give another sample. A restored cluster has a new one, since backups omit it. |
| A wider range only adds a higher bit | With `floor(u * W)`, probes at two sizes would give two equations for the count and `u`. |
| Offsets have fractions | A table weighs frequent terms by their segment's share of live documents, and a whole offset would leave that fraction visible. |
| A table examines the documents of a term with up to 32 in a segment | The dead versions of an edited ticket would otherwise add up. |
| Noise is applied before the cursor | The lengths of its varints would show exact counts. |

Corrections and prefixes needed no change: they count only readable documents, and a completion has a constant weight. Explanations and similar documents use a search's statistics.

## What planting still reveals

`TestPlantedDocumentsRevealOneCodeInOffsetRange` hides 4,000 of 8,000 codes in one document, each five times and in four versions, and adds documents with all codes one at a time.

| Organization | With the user's one document | Revealed with certainty by planting | Advantage of the best threshold |
| --- | --- | --- | --- |
| Exact counts | All | All | 100% |
| 20 documents | None | 12.5% | 13.1% |
| 1,100, counted; or 5,000, with a table | None | 6.8% | 6.9% |

Once a user has found a word's threshold, they see a later document with it. That holds for any deterministic function of all documents. [The manual](../docs/access.md#what-scores-reveal) lists the rest.

## Relevance

nDCG@10 from `judged_sets.py`, as the change from exact statistics, on the half of the queries that did not choose the parameters. The small sets are means over 2 to 5 secrets; secrets move a value by about 0.3%.

| Organization | Cranfield | XQuAD: English | German | Chinese |
| --- | --- | --- | --- | --- |
| The whole set: 1,400 or 240 documents | -0.6% | -0.1% | -0.3% | -0.3% |
| The same from a table, built before the last 9% | -0.7% | -0.4% | -0.7% | -0.4% |
| 60 documents | -0.6% | -0.1% | -0.6% | -0.4% |
| 20 | +0.1% | +0.1% | -0.4% | -0.3% |
| 5 | +0.4% | -0.3% | -0.6% | -0.7% |

| SQuAD, 20,963 documents; exact: 0.8011; one secret each | Table without noise | With noise |
| --- | --- | --- |
| One partition | -0.1% | -0.5% |
| Built before the last 9% | -0.2% | -0.5% |
| Sampled from a quarter | -0.5% | -0.9% |
| Both | -0.7% | -0.9%, -0.9% |

No judged set has millions of documents, where the sample is a much smaller share. What failed:

| Attempt | Result |
| --- | --- |
| Ranges of 32 and 64 for large organizations, which reveal 3.2% and 1.6% | -1.0% and -1.3% on SQuAD. I had expected a large corpus to tolerate a high floor, but it depends more on rare words. |
| A range of 16 for all | Up to -1.6% at 20 documents. |
| One frequency for all rare terms | Up to -1.6% at 5 to 20 documents, where stop words are rare too. Doubling it for terms of up to 4 bytes recovered that, and reveals nothing. |
| Two steps for each doubling of a frequency, as for the totals | -1.2% in the last row above. Steps do not hinder planting, so frequencies have four. |

## Cost

`BenchmarkBuildStatisticsTable`, 100,000 documents, alternately on a busy machine: 161, 189 and 190 ms before, and 242, 284 and 343 ms after. It now decodes the positions of terms with 2 to 31 of them.
A counted query does that for each term that the cache lacks, and computes one SHA-256 for each term. An entry of that cache has 24 bytes in place of 20.

## Checks

A profile reports the statistics of every search in a new generation. Both references score with them, and require that some offsets turn the true counts into them.
The history checker also requires one offset for all answers with a term, and compares a table's number of documents with the true one. No protocol changed, so the simulator has no new scenario.

## Sections that fewer users may read

A document counts once for a term, wherever it has it, so a restricted section is hidden like a document, and adds nothing to a term that the rest of its document has.
Its chunks enter only the mean length. The score of a hit must still ignore them.
