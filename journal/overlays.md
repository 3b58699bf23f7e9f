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

This part is a design. No request can have a section yet.

| Option | Verdict |
| --- | --- |
| An overlay, as for fields | Rejected. Notes have the common words of a body, so most queries would cost as `com` does above. |
| A second row for each ticket, with all its text | Rejected. It indexes each body twice, gives one ordinal two rows, and needs a row for each subset of sections. |
| A hidden sibling document for each section | Rejected. Words, exclusions and facets would need a join, which is the gap itself. |
| **Further chunks of the body, whose terms have a prefix that names the section** | Chosen. |

- **Index.** A section's term is a space, a hash of its name, and the term. No other term starts with a space. Segments keep their format, and impacts bound these terms like any other. No phrase can cross a section's end, since the terms differ.
- **Search.** Each word or phrase gains an alternative for each section name, as for a synonym, with the statistics of the plain term. Documents with the same readable names share a pass. Usually that is one pass, with the unchanged plan for a customer.
- **Text.** The header of a text gains a table of its sections' names and lengths, and the digest covers it. Snippets and passages are cut from the section that has the match. GET, `explain` and `similar` drop the unreadable sections first.
- **ACL.** `pb.ACL` gains a list of sections with `allow` and `deny`. It is part of the register's value, so every rule that compares two lists must compare these too: conflicts, awaited versions, withholding, fences and the audit's digest.
  The catalog keeps them in a document's payload and its ACL class, so a restriction holds on the next query in every generation.
- **Coordination.** A document whose section was hidden could have been a hit but for its ACL, and is never proposed. So a search in an organization with sections must report `ACLRevision` as its rejection timestamp, and depend on all recent writes.
- **What remains visible.** Sections count in the organization's mean chunk length, as unreadable documents do.
