# Can a split organization's search take one round?

## Problem

On 100 machines a query of the largest organization took seven round trips in series, and its search 4 of 59 ms. With a [table of statistics](statistics-table.md), only the memberships still order the rounds:
they are in the home partition's log, the ACLs are in all, and each hit must have been readable at one instant. No readable document may be missing either.

## Steps

| Step | Round trips behind the router | Calls and barriers for *k* partitions |
| --- | --- | --- |
| [Before](two-rounds.md) | 4 to 6 | 2*k* or more; *k* + 1 |
| **Home first:** it resolves the user and scores, and then the others do | 4 | *k*; *k* |
| **One round,** with guessed principals, generation and statistics | 2 | *k*; *k* |
| **Pinned confirmation:** a search confirms only the records in its view, while it runs | Saves one on a busy partition | |

## What each step gains

A build with switches drew the variant at random for each query, so all variants saw the same load. The figures are from the router's profiles of the largest organization, which had 8 partitions and a table.

| 4 nodes and 4 routers on 4 shared cores, 60,000 documents, 2 ms a round trip; one run, 800 queries each | p50; p99, ms | Rounds | Calls | Barriers | Search, ms | Confirmation, ms |
| --- | --- | --- | --- | --- | --- | --- |
| The earlier rounds | 19.7; 78 | 2.09 | 4.2 | 9.1 | 3.04 | 0.69 |
| Home first | 20.2; 68 | 2.11 | 3.3 | 8.1 | 2.85 | 0.38 |
| One round | 11.6; 57 | 1.12 | 2.3 | 8.2 | 2.80 | 0.33 |
| And pinned confirmation | 11.4; 56 | 1.12 | 2.3 | 8.1 | 2.82 | 0.26 |

Home first saves calls, and no latency. The further rounds here are mostly probes, and precede the second fix below.

| An idle machine, `uneven`, 12 nodes, 300,000 documents, 900 queries a second; median of 3 runs, 3,000 queries each | p50 (range), ms | p99 range, ms | Rounds | Calls | Barriers | Search, ms | Confirmation, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| No table, no digests of uncommitted entries (separate runs) | 16.0 (14.8–31.4) | 47–143 | 2.28 | 8.2 | 9.1 | 2.53 | 1.34 |
| The earlier rounds | 16.1 (15.5–17.5) | 60–109 | 2.31 | 8.0 | 9.2 | 2.75 | 1.22 |
| Home first | 15.6 (15.0–16.4) | 79–108 | 2.15 | 5.3 | 8.2 | 2.30 | 0.56 |
| One round | 9.1 (8.8–9.6) | 33–80 | 1.17 | 4.4 | 8.2 | 2.50 | 0.56 |
| And pinned confirmation | 9.1 (8.7–9.5) | 33–85 | 1.18 | 4.4 | 8.2 | 2.46 | 0.44 |

Only the guess shortens the median. The table alone shows no gain at this size, and the pin none in latency. A sixth of the guessed searches still took a second round. I blamed texts, which later counts put at 0.2 to 3.6% of the searches.
Most resolved the user again: probes, recent rejections, and replicas for which the router had no token yet.
In the closed loop, the build without tables answered 254 to 303 queries per CPU-second, and the mix of the four variants 284 to 310. The ranges overlap.

On 100 machines (`large`, one run, no violation), the largest organization took 1.2 rounds, 9 calls and 8.4 barriers, in place of 3.8, 40 and 18. It had 8 partitions in place of 16.
But its 15 to 22 ms of search now ran on 24 nodes, which saturated at half of the load.

## Why no second resolution is needed

The router keeps each partition's last position, its *token*, with the ID of its history, because [a recovery reuses positions](bugs/recover_reuses_search_positions.md). A token for each replica was too old for those that a router rarely asks.
A page whose dependencies were all written at or before the tokens is the page of the search's start. I had [rejected this](two-rounds.md#rejected), since a router's tokens are dozens of ACL changes old.
But that test asked whether *any* ACL had changed. Only a document that the user could read at the token, and that would be on the page now, can be wrongly missing.

The grant index already answers that. It never removes a grant between two builds, so such a document still reaches the ACL check, and the check notes its last write. Nothing has to be searched twice.

| Wrong guess | How it showed | Fix |
| --- | --- | --- |
| The grant index keeps every grant. | By reading the code: a principal loses its ID with its last ACL, and its grants cannot be found then. | The index records when each name lost its ID. |
| Few rejected documents are recent. | 2.4% of the queries took a further round with only a few edits for each token's age, and 100 routers would see about 200. The newest segments are too small for masks, so other users' edits reach the ACL check. | The 128 most recent rejections are looked up in the grants. |
| A router can remember each user's groups. | By arithmetic: among 100 routers, one sees an agent of the largest organization every 10 s, and that agent's groups change every 2 s. | The router copies all memberships, and every reply of the home partition brings the changes. |

A search for a document that was just written always takes the further round, which is one call to the home partition. The benchmark's visibility probes are such searches.

## Texts and thresholds

A missing text costs a round, which then sets the p99. So a call returns texts until the chance that a further hit is on the page, by the binomial distribution, is 2% of its share of the keys.
After home first, that partition's scores are a second sample and lower the count. Its threshold may be too high for 0.2% of the pages, in place of 2%.

One round has no threshold, and returns 40 texts for a page of 10 on eight partitions. Those took 7 to 8% of the busiest nodes' CPU time on 100 machines. Four texts a call in place of five would add a round to 3.6% of the pages.

| `benchmarks/engine`, a partition of 2 GB; mean µs, range of three alternating runs | All | One word | `and` | Phrase | Paragraph (2% of the queries) |
| --- | --- | --- | --- | --- | --- |
| No threshold | 1,698–1,869 | 479–567 | 876–1,002 | 1,445–1,587 | 44,600–47,600 |
| The sixth score, as from one of eight partitions | 1,022–1,273 | 179–231 | 454–580 | 891–1,067 | 31,100–38,300 |

So the threshold saves a third, and not the 3 to 6% that [small partitions](fan-out.md) had shown. My first rule asked the home partition first from 16 million postings on. That followed the chunker and not the cost: on 100 machines it
held for almost no query of the first generation, and for most of the second's (1.75 to 1.85 rounds), whatever the load. Now the nodes' reports decide: home first while searches take three quarters of the cores of any of the organization's nodes.
At one half, the largest organization took 1.4 to 1.8 rounds on 24 machines, also outside builds, which doubled its median. Three quarters still gave 1.84 rounds in a build, and [the rule is deleted](read-tail.md#one-round-under-load).

No threshold without a round trip was worth building. One remembered from earlier searches needs the same query and permissions on the same router, and would save about 6% by arithmetic.
A limit of 6 hits for each partition, with a further round if that is too few, saved 5 to 15% of the ranking in two noisy runs of `benchmarks/engine`.

## The model

`TestHomeFirstKeepsEveryProperty` runs the real coordinator with up to three writes, tokens from any earlier state or from before a recovery, and every guess of two groups. It finds no violation in 2.1 million executions of a first page.
It finds each of nine planted defects: three omitted barriers, a reused catalog ID, a token that is one too high, lost write timestamps, lost rejections, and a home partition that accepts any principals or any generation.
It has one document, and no grant index; `TestNoDocumentIsMissedThatLostItsReaderAfterTheRejectionTimestamp` covers that.

## Not built

| Option | State |
| --- | --- |
| [Witnesses](witnesses.md) in place of barriers | Built later. |
| Read leases | Rejected. They were 14% faster than witnesses at light load in that simulation, but assume bounded clock drift, also while a machine is paused. A dead replica would block revocations until its lease ends. |
| Misspelled words and `name:value` | They take the earlier rounds, in which all partitions agree on the query's expansion: four or five for a misspelled word. So does a router's first search in each generation. |
| Guesses for an organization with over 50,000 memberships | It takes home first. The router would need a partial copy. |
