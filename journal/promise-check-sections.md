# Can a section be read, and do the promises hold with fewer rounds and frames?

## Problem

Since 666c6573, documents have [sections](../docs/sections.md), and most protocols have changed. A partition returns fewer hits and can take a threshold from the first answer,
searches depend on fewer writes, commits take fewer frames, edits and bulk loads are batched, and the gate reads only changes.
A model that wrote none of this read the code, tried to read sections through the HTTP API, and extended [the black-box checker](promise-check-witnesses.md). Its scripts are not in this repository.

**It found no leak, lost write or wrong answer, and one crash of a router.**

## Reading a section

| Attempt | Size | Result |
| --- | --- | --- |
| Equal requests before and after a user's unreadable sections are replaced or removed. They have every search option, two pages, explanations, similar documents and `GET`. The texts have HTML, identifiers, CJK, terms at the length limit, and over 128 neighbors of a typo. | Three users, four schemes, and 830 to 3,600 requests on each of two whole and two split organizations of 60 to 1,500 documents | All 49,500 pairs were equal. With `match-unreadable-sections`, about half differ. |
| The same on 24,000 documents with a table, whose statistics a cursor fixes | 900 searches | Equal, but for the second row below |
| 36 orders of texts, ACLs and deletes, read with a bound token after each write. Then restrictions, repairs, withheld lines, and text that moves from the body to a section, read with four kinds of `search` token. Seven kinds of token send 25 requests, among them the feed, `compare`, `analyze`, the query sample and conflicting writes. | 6,934 checks | No word of a section appeared. Only `write` and `admin` tokens saw its name. |
| Those documents after a restart, a restore of a backup, a restore of an export, and the replacement of every replica by a snapshot | 8,772 checks | The same |
| An unreadable section of 8 MB before a readable one; paragraphs with and without a total | 168 and 4,500 pairs | Equal |
| Imports with misspelled, capitalized or empty columns of sections | 13 files | Each was refused, or hid the section. |

Two differences looked like leaks:

| Difference | Diagnosis |
| --- | --- |
| On 24,000 documents, 4 to 12% of the answers had other scores. | Rewriting the corpus had replaced the table, whose frequencies are estimates. With a cursor's statistics, no score differed. |
| Three answers with `facet_sample` were exact in one corpus and estimated in the other. | One of these queries alternates in the same way on unchanged data, probably by replica. On two corpora of 6,000 documents, all estimates were equal. |

No corpus was large enough for a scan on several cores. With such scans forced, the engine's tests of sections and fields passed under the race detector.
Times were not measured. [The docs](../docs/sections.md#searching) admit that they can reveal a word.

## The recorded history

The checker has rules for each promise of [the guarantees](../docs/guarantees.md): saved writes, visibility within 5 s, no older version, revocations, one generation, the gate, rollbacks, backups and restores.
Sections add three. Five documents each have one writer, which changes the texts, the lists and a membership, while all routers search and read them.

| Promise | Planted defect | Violations in 35 to 50 s |
| --- | --- | --- |
| A hit, its passages and a `GET` have exactly the sections of one instant during the request. | `return-unreadable-sections` with `show-unreadable-passages`; `ignore-section-lists` | 1,922; 1,832 |
| A missing hit fits one instant too, so no exclusion matches an unreadable section. | `match-unreadable-sections` | 383 |
| No read undoes a write that an earlier read has shown. | `ignore-section-writes` | 3, and none in a longer run without the defect. A first run missed it, since reads paused during writes. |

The earlier rules found `ignore-removed-hits` 29 times. The history has no backup of a section.

**The crash.** An explanation added the statistics to its query while an abandoned attempt was still encoding that query. The message outgrew its buffer, and the router panicked.
That code predates these changes. The attempts now get a copy. Two runs of a binary with the race detector, of 70 and 100 s, reported no other race.

Five runs at a time shared six cores of a busy machine. The last digit of a seed selects [the faults](promise-check-witnesses.md#seeds).

| Commit | Seeds | Result |
| --- | --- | --- |
| 796e3f41, without sections | 410 to 419 | 410 failed: the crash. 8 violations of time bounds in 410, 411, 412 and 414 |
| 4b682b64 | 420 to 429 | 422 failed: two errors of the checker. 11 violations of time bounds in 421, 423, 424, 427, 428 and 429 |
| 7f39e7cc | 430 to 439 | All passed. 10 violations of time bounds in 430, 431, 432, 434 and 437 |

In 422, the previous release refused `sections` with 400, and the checker's exact statistics lacked the new documents. That record's scores pass with them, and a further upgrade passed.
The late answers were 503s of the feed, splits, a cutover and token revocations, and two rollbacks of 12 s. One page of the feed took 30 s, the others at most 22, and most are [known](../docs/known-issues.md).
One is new and open: in 423, a write got 503 at once, because its router did not learn of a split. That partition had split 2 s after its own creation, and a node had just restarted.

## The gate

It keeps its promise. Permissions are in no generation, so both generations use the catalog that the gate compares with the store. The catalog's changes come from comparing pages,
and the store's from its position index, so a write that either side misses still makes the digests differ. Each index must sum to the catalog's documents, which covers deletes.
With `ignore-section-lists`, gates failed on real processes and named the documents.

It is weaker than before in one way, which the guarantees state: it misses bytes that are damaged in place within the hour after a full pass. If that revives a deleted text in a segment, the catalog still rejects it.

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestThresholdsNeverChangePages`, moved to package `coordinator` | As strict for what remains. It no longer follows cursors, but it and its neighbor fail without each of three conditions on thresholds and limits. |
| `TestInvalidKeyLeavesTheOutboxWithItsRow` | Stricter: the four entries must now survive two attempts. |
| `TestOnlyAHedgeOfALongSearchExpires` | As strict. Only the source of its delay has changed. |
| `TestCanceledAuditEndsWithinMembershipsAndWithinAGeneration` | Stricter for memberships. Its unchanged second half passed without the check inside a generation, and now fails without it. |
| The gate's summary tests | As strict: they compare every sum that a verdict uses. New ones fail if the indexes' sums or changed pages are ignored. |
| `slow_text_misses_visibility_bound` | Changed with its claim. It now shows the open bug on one shared core, so nothing checks the bound on an idle one. |
| The busiest node with readers, 1.5 to 1.55 times the mean | Weaker without need, and restored |
| The layout settles after a bulk load, 30 to 150 s | Weaker, and not restored: the model takes 124 s, since readers are now copied before a surge. |
| The busiest node of a grown cluster, 1.7 to 1.25 | Not comparable: it now counts cores, with a constant part, in place of searched bytes. |
| Batches of edits and of loads, dependencies of pages, the coordinator's model, the simulation | As strict or stricter. Two limits of a load's batches have changed with the product. |
| `TestUnreadableSectionsChangeNoAnswerFromATable` | Stricter: each corpus now gets a table of its own. |
| `erasures_keep_replacement_from_completing`, `feeder_never_sends_ticket_under_1_mib` | Stricter by reading, and not run |
| The test that busy nodes make a search ask the home partition first | Deleted with its mechanism |
