# How are sections stored, and how do their permissions follow the rules of an ACL?

## Problem

A [section](overlays.md#sections) is text that fewer users may read than its document. About twenty rules compare two ACLs or two texts: conflicts, awaited versions, withholding, fences, large ACL rows, and the digests of the gate.
Each must count sections, a missed one must expose nothing, and documents without sections may cost at most 2% more.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where are the texts? | In the document's encoded text, between the title and the body. `DecodeTitle` and `DecodeText` skip them, so code that knows no sections cannot return one. | Further frames after the body's. A decoder that runs to the end of the text would return them. |
| Where are the lists? | In the ACL register's value. Every rule already used `HaveEqualLists`, `NarrowsLists` or `hashValue`, with one exception (`mayChangeAccess`), which now does too. | A register for each section. It needs its own order against the text, its own repairs, and its own lines in the feed. |
| What identifies a section below the API? | Its index in the text, so a set of sections is a 32-bit mask. | Its name. An organization that names sections after comments would have unboundedly many, and the catalog would have to intern them. |
| How does the catalog know the names of a text? | Apply reads them from the text into the document's row. The catalog resolves each rule of the ACL to an index, and keeps no name. | Reading texts at a start. |
| How does a payload mark sections? | A zero byte after the lists. The next number there is now stored plus 1, so it never starts with zero. | A flag bit in a number, which makes some numbers a byte longer. |
| Who removes the unreadable sections from a `GET`? | The node, which copies the other frames without decompressing them. | The router, which would have to repeat the check. |
| Who refuses sections at cluster version 2? | The router, and the upload of a restore. | The leader. One of the previous release sees no unknown field in such a text. A router also takes a leader's `upgrade_blocked` as a sign that the version has risen. |

A put that changes the names of its sections re-encodes the catalog's rules although its ACL is unchanged, since the indexes move. For lists of over 4 KiB, `MeasureACLWork` charges that.

A `GET` across partitions ends early if the concurrent membership changes cannot alter access to the document. That now has to hold for each section too, whether it is readable or not.

**Wrong guess.** I first named the lists of a `set_acl` line `section_acls`, since `sections` has the texts of a put, and one Go field has one type. But `import` and `repair` build a `set_acl` line from the members of a put's `acl`,
and users' programs will too. So the line has `sections`, and the filter of a refused bulk request empties only the strings in it.

**Imports.** `--section-allow` fills in a missing allow list. With it, a deny list under a misspelled name would have been dropped while the section became readable. So a section with a deny list and no allow list refuses its record.

## Cost without sections

The machine was too busy for times: those of one binary varied by a factor of two. The instructions are from `valgrind --tool=cachegrind`, on the commits before and after the change of the store and the catalog.

| Benchmark | Before | After |
| --- | --- | --- |
| The catalog's heap for each document (`BenchmarkApply`, 100,000 documents) | 76.9 bytes | 76.9 bytes |
| The check of a hit (`BenchmarkAccept`) | About 550 instructions | 6 more |
| The catalog's update for a new document (`BenchmarkApply`) | About 1.6 µs | 900 instructions more, or about 0.25 µs |
| The store's part of an edit (`BenchmarkApplyEdit`) | 16 allocations, 1,962 bytes, 13 µs | 16 allocations, 2,025 bytes |
| The router's part of a put of 7 KB (`BenchmarkBulkLine`) | 31 allocations, 63 to 87 µs | 31 allocations, 55 to 106 µs |

The 0.25 µs are under 0.5% of those three parts of a put, but over a tenth of the catalog's own, which a start repeats for each document. They come from parsing the lists once more in several helpers.
The searches' set of section readers then raised the 900 instructions to about 1,190, and two early returns lowered them to about 780.

## Cost with sections

Three nodes and two routers shared four cores of a busy machine. Each of 40,000 synthetic documents had 4.3 KB, whose last third was either part of the body or a section.

| Task | Without sections | With |
| --- | --- | --- |
| Import of CSV, three alternating runs | 3.1, 3.1, 3.8 s | 4.2, 4.0, 4.6 s |
| Export, one run | 3.1 s | 3.0 s |

The importer's own CPU time was equal. The nodes index a document with sections twice, which probably explains the difference.
A document at all limits, with 32 sections, 8 MB and 9,953 principals, took 0.53 s to put, 16 ms to restrict, 9 ms to read with one section, and 89 ms with all, in one run each.

## Checks

Half of the organizations in package `simulation` have two sections, whose texts and lists are drawn from a random source of their own. Its model decides every outcome, `GET` and hit set through conflicts, refusals, repairs, splits and promotions.
21 seeds passed. It detects both planted defects: a comparison of ACLs that ignores sections, and a `GET` that returns all.
The workload of `bench` and `chaos`, whose histories include kills and partitions, has no sections yet.
