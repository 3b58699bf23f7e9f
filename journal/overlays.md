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
| The benchmark's queries of up to 100 bytes | 151, 182 | 517, 742 |
| All of them, with the 2% of paragraphs | 250, 488 | 1,243, 2,665 |
| The same before the overlay's pass pruned by the usual pass's threshold | 271, 684 | 1,108, 3,783 |
| A requester's address, which finds nothing without fields | 9, 33 | 11, 81 |
| A tag of 2% of the documents | 45, 130 | 92, 765 |
| `com`, which every requester has | 31, 1,210 | 100, 18,783 |
| The first search, which derives both indexes | 18 ms, 2.3 MiB | 305 ms, 16 MiB |

**The goal of 1.3 times is met only for short queries in the smaller organization.** The overlay costs about 90 ns for each of its documents, since it has no champions: a third of that locates them in their segments.
A paragraph has several tags among its words, and its overlay is bounded by document, not by chunk. Two steps remain: cache each frequent element's documents by segment, as grants are,
and give the documents that have only a frequent element a usual pass with a constant added to the threshold.

Without fields, a search gains one test of a nil pointer for each batch and each clause, and indexing gains nothing.
`benchmarks/engine` on 100,000 documents, run alternately five times on a busy machine, gave equal results and no slowdown: 295, 313, 324, 306, 297 µs before, and 271, 303, 280, 286, 284 after. Its noise exceeds 2%.
With fields, a search depends on all recent writes of its organization, like a sorted one.

## Sections

No request can have a section yet. The branch `sections-draft` has a prototype of the engine's part, with a property test and `BenchmarkSections`.

| Option | Verdict |
| --- | --- |
| An overlay, as for fields | Rejected. Notes have the common words of a body, so most queries would cost as `com` does above. |
| A hidden sibling document for each section | Rejected. Words, exclusions and facets would need a join, which is the gap itself. |
| *Alternatives*: further chunks of the body, whose terms have a prefix that names the section. Each word of a query gains an alternative for each readable name. | Built. It is exact for any subset of sections, and too slow as the only method. |
| *Complete*: also a copy of all the document's terms under one further prefix, for the users who may read every section | Built. It meets the goal for searches, and doubles the index of such documents. |
| Clip hidden positions from one shared index | Not built, for the reasons under the common rule. It is the only option without either cost, so measure it before accepting the doubled index. |

Both keep the segment format. Documents with the same readable sections share a pass, and a customer's pass has the plain plan. A section's term scores by the statistics of the plain term.

In the benchmark, the last third of each body is a section. The figures are µs under `english`, from one run on a busy machine in which the variants take turns.

| 10,000 documents; 100,000 | As one body | Customer | Alternatives | Complete | Complete and plain, for half of the documents each |
| --- | --- | --- | --- | --- | --- |
| One word | 47; 143 | 35; 74 | 369; 2,704 | 46; 116 | 81; 178 |
| Several words | 177; 472 | 131; 389 | 821; 4,869 | 182; 550 | 248; 802 |
| A phrase | 112; 418 | 84; 318 | 297; 1,930 | 118; 467 | 147; 647 |
| A paragraph | 3,851; 21,124 | 3,247; 17,821 | 5,963; 35,278 | 4,295; 24,218 | 6,666; 41,214 |
| Index, MiB | 32; 309 | | 35; 340 | 64; 617 | |

Indexing took 1.6 times as long with alternatives, and 2.4 to 4.3 times with both, since the prototype looks up each prefixed occurrence in a hash table. An array by term ID should remove most of that.

**Wrong guesses.**

- I expected alternatives to cost twice as much, like synonyms. But no term is required any more, and a document's bound adds the best chunks of both prefixes, while its score has one.
- A plan for each prefix tightened that bound. At 100,000 documents it took one word from 2,465 to 473 µs, but several words from 5,464 to 9,734, and a phrase from 2,301 to 12,916.
- Masking each segment by its matches first gained nothing: 5,257 µs for several words.
- The prefix first started with a space, which the analyzer's hash tables reserve. The property test failed on every seed. It is now the byte `0xfd`, which is not UTF-8.

**Open in the engine.**

- The two plans find the same documents, but score them differently: alternatives sum a prefix over the sections, and have no adjacency or exact words within one. A user who reads one of two sections could so tell that the other exists.
  Either the scores must become equal, or the plan must depend only on the ACL, which must then list every section of the text for the complete plan to apply.
- `ComputeIDScore`, `Explain`, corrections and the bounded-memory analysis of huge texts know no sections. A prefix shortens the longest term by 9 bytes.
- Sections count in the organization's mean chunk length, as unreadable documents do.

**The remaining parts,** none of which is built:

- **Text.** The header of a text gains a table of its sections' names and lengths, which `DigestText` and `HashEditJSON` cover. Snippets and passages are cut from the section that has the match. GET, `explain` and `similar` drop the unreadable sections first.
- **ACL.** `pb.ACL` gains a list of sections with `allow` and `deny`. It is part of the register's value, so every rule that compares two lists must compare these too: conflicts, awaited versions, withholding, fences, large ACL rows and the audit's digest.
- **Catalog.** A document's payload has those lists and the names of its text's sections, so a restriction holds on the next query in every generation.
- **Coordination.** A document whose section was hidden could have been a hit but for its ACL, and is never proposed. So a search in an organization with sections must report `ACLRevision` as its rejection timestamp, and depend on all recent writes.
- **Interfaces.** Puts, bulk lines, the feed, backups, imports and the PostgreSQL example carry sections, from cluster version 3.
