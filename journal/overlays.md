# How does a search match text that only some requests may see?

## Problem

A trial as a new user found two gaps in the document model. A requester's address in an attribute found no ticket. With `printer` in a ticket and `refund` in its private notes,
`printer refund` found nothing: 49 of 300 such queries missed, against 6 in OpenSearch. Both *fields* (attributes as text) and *sections* (text with its own ACL) are text of a document
that only some requests may match. Documents with neither may cost at most 2% more, and ranking is the critical path.

## The common rule

**Such text never has the terms of a title or a body, and a request adds it.** Code that knows nothing of it then cannot match it, count it, or suggest a correction from it, and term statistics omit it.
A search divides its documents into disjoint sets, runs one *pass* for each, and merges the pages as a router merges those of partitions. The usual pass is unchanged.

The opposite rule indexes all text together, and removes the positions that a user may not read. It gives a user who reads everything the usual speed. It was rejected because it fails open:
levels, champions, exclusions, prefixes, corrections and snippets each read postings by a loop of their own, and each would have to clip. Statistics would count hidden words too.
It applies in one case only, [that of a user who may read some sections of a document](#sections).

I first expected one index to serve both. It cannot, since they differ in size and in how they change:

| | Fields | Sections |
| --- | --- | --- |
| Size | Tens of bytes, with few distinct values | A third of a ticket, all distinct |
| Changes | With an attribute update, which must index nothing | With the text |
| Stored in | The catalog, in memory | The text |
| Visibility depends on | The token | The user and each document's ACL |

## Fields

| Option | Verdict |
| --- | --- |
| Terms in the document's segment | Rejected. An update of a field would index the whole body again, and change the text timestamp under the schemes that have the field but not under the others. |
| A second stored index in each generation | Rejected. It needs its own rounds, builds, copies, splits, audits and watermark, and can be stale. |
| Analyze the values of each candidate | Rejected. A document that matches only by a field is never a candidate. |
| **An index that searches derive from the catalog** | Chosen. It has no format, a write does no work for it, and it is as current as a filter. A generation with new fields shares its segments. |

The distinct elements of an attribute are the documents of a small index in memory, so phrases, prefixes and identifiers match by the code that matches bodies. A table leads from an element to its documents.
A search moves that table to its own view by the change bits that columns use. The documents in which a field has a word or a phrase of the query are the *overlay*, and have their own pass.

A field scores for whole words and phrases, not for single terms of them. Otherwise the `com` of `ann@example.com` would put every ticket into the overlay.

`requester:ann*` stays a condition, whose set of values gains the elements that contain the text. As a scored word, it would have changed the meaning of `status:open` for every query once `status` became a field.

### Cost

`BenchmarkSearch` of package `fieldcache`, under `english`, on four cores of a busy machine. Each query runs with and without fields in turn, so the ratios are more reliable than the times.
It covers parsing, statistics and ranking, and not the calls, the catalog's check or the snippets, which fields do not change. Each ticket has a requester and two of 100 tags, which are words of the text.

| Queries | 20,000 documents: µs without, with | 200,000 |
| --- | --- | --- |
| The benchmark's queries of up to 100 bytes | 121, 149 | 460, 659 |
| All of them, with the 2% of paragraphs | 242, 312 | 1,152, 1,625 |
| The same while a paragraph's overlay had its own pass | 292, 593 | 1,206, 3,211 |
| The same before the overlay's pass pruned by the usual pass's threshold | 271, 684 | 1,108, 3,783 |
| A requester's address, which finds nothing without fields | 9, 33 | 11, 81 |
| A tag of 2% of the documents | 45, 130 | 92, 765 |
| `com`, which every requester has | 31, 1,210 | 100, 18,783 |
| The first search, which derives both indexes | 18 ms, 2.3 MiB | 305 ms, 16 MiB |

A paragraph has several tags among its words, and the overlay's pass bounds by document, not by chunk. So a long query that needs any one word now ranks all documents in the usual pass, with a threshold that is lower by the overlay's highest score.
At first that applied only if every term was a word of the query by itself. Half of the paragraphs then kept both passes, and the larger organization took 1.9 times as long as without fields.

**The goal of 1.3 times is met in the smaller organization, and the larger one has 1.4.** The overlay costs about 90 ns for each of its documents, since it has no champions: a third of that locates them in their segments.
Two steps remain: cache each frequent element's documents by segment, as grants are, and let short queries rank a frequent element's documents in the usual pass too.

Without fields, a search gains one test of a nil pointer for each batch and each clause, and indexing gains nothing.
`benchmarks/engine` on 100,000 documents, run alternately five times on a busy machine, gave equal results and no slowdown: 295, 313, 324, 306, 297 µs before, and 271, 303, 280, 286, 284 after. Its noise exceeds 2%.
With fields, a search depends on all recent writes of its organization, like a sorted one.

## Sections

**The requirement:** a user's answer, with its scores, equals that on a corpus without the sections that they may not read.

| Option | Verdict |
| --- | --- |
| An overlay, as for fields | Rejected. Notes have the common words of a body, so most queries would cost as `com` does above. |
| A hidden sibling document for each section | Rejected. Words, exclusions and facets would need a join, which is the gap itself. |
| *Alternatives*: each section's terms have a prefix of its own, and each word of a query gains an alternative for each readable one | Prototyped and rejected. At 100,000 documents one word took 2,704 µs in place of 143, and several 4,869 in place of 472. |
| Alternatives for those who may read some sections, and a *complete* copy of the text under one prefix for those who may read all | Prototyped and rejected. The two plans scored prefixes, adjacency and exact words differently, so a score revealed that an unreadable section exists. The index doubled. |
| One shared index, from which a search drops the unreadable positions | Not built. It would need neither a second copy nor a second pass. But a customer's safety would rest on every loop over postings, and each stored count would need a twin without sections. |
| **The complete copy alone, from which a search drops positions only in a document with both readable and unreadable sections** | Chosen. |

The chosen design has one plan and one evaluator for every reader, so scores cannot differ. A user who may read no section of a document never touches its copy, which is the usual case of a customer.
Only a partial reader depends on dropped positions, at eight sites. Removing any one of them fails `search.TestUnreadableSectionsChangeNoAnswer`. `-section-seeds` runs more than its 40 corpora.

**Further channels that had to be closed:**

| Channel | Closed by |
| --- | --- |
| The mean chunk length, and tables of statistics | A segment's counts omit sections, and the sample skips the prefixed terms. |
| A snippet's range is cut at every 32nd position, and so moved with the length of an earlier section | Each section starts at a multiple of 32, and has its own byte offsets. |
| A phrase of two words with N stop words between them matches across an unreadable section of N positions | 32 unused positions precede each section. A query with a longer gap searches no section, and adjacency ends at that distance. |
| A search of a split organization applies earlier memberships to a later section, and an exclusion takes the document off the page | The search of a reader of sections depends on every write to a document with sections. |

The last one costs such a reader a further round whenever a ticket with notes has just been written. Tracking single sections as single ACLs are tracked would save that, and is not built.

**Indexing.** The prototype interned each prefixed occurrence, and took 2.4 to 4.3 times as long. Now a second inverter takes the same term IDs, and the prefix is added once for each term as the dictionary is written.

**Wrong guesses.**

- I expected alternatives to cost twice as much, like synonyms. But no term is required any more, and a document's bound adds the best chunks of both prefixes, while its score has one.
- A plan for each prefix took one word from 2,465 to 473 µs, but several words from 5,464 to 9,734, and a phrase from 2,301 to 12,916. Masking each segment by its matches first gained nothing.
- I took the set of principals that sections have ever allowed to cover every earlier reader. But the catalog frees a principal's ID with its last reference, so revoking a user's last section made them a user who had never had one.
  Their search then waited for no confirmation of that revocation. `listing.TestPageDependsOnTheWritesToReadableSections` found it. Freeing such an ID now makes every search depend on that write.
- I took dropped positions and exclusions to be all that a partial reader needs. But a clause is *implied* if every proposed document satisfies it, and several prefixes propose documents by their bounds.
  So `ref* OR charge*` returned, with the score 0, a document that had such a word only in an unreadable section. The first 40 seeds missed it, and it showed only when an unrelated change shifted their random numbers.
  No clause is implied any more where a reader may be partial. The test now has queries of prefixes alone, which fail on 38 of 40 seeds without that. It changed no ratio of ranking by more than 0.08, which is within the noise.

### Cost of sections

[Relevance](../docs/relevance.md#sections) has the cost of whole searches: at most 1.29 times for a user who may read all sections or none, and up to 1.69 for a partial reader.
`BenchmarkSections` of package `listing` has ranking alone, with parsing and the catalog, under `english` on a busy machine. The last third of a body is in sections, and the figures are ratios to the same text as one body.

| 10,000 documents; 100,000 | One body, µs | No readable section | One in 50 has one | Half have one | All have one | Half have two, and one is readable |
| --- | --- | --- | --- | --- | --- | --- |
| Queries of up to 100 bytes | 106; 422 | 0.77; 0.74 | 1.12; 1.07 | 1.63; 1.65 | 1.24; 1.32 | 1.94; 2.10 |
| The same with a total | 153; 909 | 0.80; 0.82 | 1.18; 1.27 | 1.60; 1.72 | 1.37; 1.61 | 2.69; 4.24 |
| Paragraphs | 3,505; 23,600 | 0.80; 0.75 | 1.10; 1.12 | 1.38; 1.41 | 1.45; 1.59 | 1.45; 1.46 |
| The index of 100,000, MiB | 309 | | 316 | 417 | 506 | 418 |
| Indexing them, seconds in two runs | 8.4, 7.3 | | 6.5, 7.2 | 8.1, 8.5 | 9.3, 10.4 | 7.9, 8.5 |

**Ranking alone misses the goal of 1.3, and an organization of millions of documents should approach these ratios** (an extrapolation). The second pass is the cause: each pass fills a page of its own, and the usual one
reads the lists of the documents that it then rejects. No single function stands out in the profile. Two steps remain: one collector for both passes, and builds that order the documents with sections together, so that a mask skips them.

Each change, by itself, at 100,000 documents:

| Change | Case | Before, after |
| --- | --- | --- |
| The pass with more documents goes first | Short queries, one in 50 | 1.31, 1.10 |
| A total takes the matches without sections first, and reads the column of lists only where sections differ | Totals, half | 2.20, 1.69 |
| The same | Totals, partial | 15.4, 7.5 |
| Positions are read only where all sections together add a match | Totals, partial | 7.5, 6.6 |
| Catalog entries and layouts are prefetched for a batch | Totals, partial; short queries, partial | 6.6, 4.2; 2.6, 2.1 |
| A cache of the last documents' readable sections | Short queries, partial | 2.6, 2.6. It serves the prefetched batches. |

**Documents without sections,** on the commits before and after the first searchable sections, with equal results:

| Measure | Before | After |
| --- | --- | --- |
| `benchmarks/engine` on 100,000 documents, median and range of 8 alternating runs, µs | 345 (311 to 494) | 351 (312 to 486) |
| Indexing 20,000 documents in the same runs, ms | 947 (912 to 1,451) | 942 (922 to 1,235) |
| Instructions of `benchmarks/engine` with 6,000 queries on 20,000 documents, in two runs under `cachegrind`, millions | 9,181, 9,172 | 9,319, 9,240 |
| Instructions of indexing 10,000 documents without AVX2, millions | 6,438 | 6,434 |

The times vary by far more than 2%, so only the instructions show that the goal is met. They include loading the catalog, and the Go runtime's share varies by about 1%.

**Ranking across a body and its notes.** No such query misses its ticket any more, but 155 of 300 lack it among the first ten hits, against 108 in OpenSearch. Sections are not the cause: with the notes in the body, 157 do.
A score has only the best chunk, and these queries have their words in different ones. Under the `document` chunker it is 131 with sections, and 102 with the notes in the body.
Adding the best chunk of the sections to that of the body might close the gap, but a term's bound would have to count twice.
