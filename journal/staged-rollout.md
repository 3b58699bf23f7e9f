# Staged rollout, comparison and the console

All figures are from a shared 32-core machine at a load average near 100, so they are upper bounds with wide spread.

## Who decides an organization's generation

A stage must give the promise of a cutover: after its 200, no query of its organizations uses the old generation, on any router.
Routers hold a map that can be arbitrarily old, so they cannot decide. The rollout is therefore a field of the route, which is
already in every partition's log, and the home partition evaluates it behind the read barrier. The router evaluates it only to guess
the generation for a split organization's first round trip. Evaluation takes 25 ns, or 52 ns with 1,000 named organizations.

| Question | Choice | Rejected, without building it |
| --- | --- | --- |
| Does a stage replace or extend the last? | Extend: the maximum percentage and the union of names. Stages commute, so a late retry cannot move an organization back. | Replace. A retry of 10% that arrives after 50% would be a silent partial rollback. |
| Which hash? | XXH3 of the organization, seeded with the generation's name. | The key space's hash: partitions are ranges of it, so 10% would be one or two whole partitions. No seed: the same customers would go first every time. |
| `percent: 100` | A full cutover. | A rollout of everyone, in which the "active" generation answers nobody and cannot be dropped. |
| `percent: null`, `orgs: []` | An error. | Treating them as absent, which turns a script's unset variable into a full cutover. |

## A wrong first design: the rollback of a rollout

The API says that a rollback returns a route whose `previous` is `from`. I first stored exactly that, with a flag that forbade rolling
"back" to a generation which had never been active. A model-run review of the promises found the cost: with `g2` active over `g1`,
undoing a 10% trial of `g3` forgot `g1`. Rollback from `g2` was then refused, and `g1` could be dropped without force. The route now keeps
the rollback target apart from the withdrawn generation, which is only displayed and used to recognize a retry
(`TestUndoneRolloutKeepsRollbackTarget`). The history checker could not have found this, since the workload switches between two generations.

## A rollback for some organizations

One customer's bad results forced the rollback of a whole stage. The route now holds *pins*: lists of organizations, each with the
generation that answers them. The home partition evaluates them before the rollout, so the promise of a switch needed no new protocol.

| Rejected, without building it | Why |
| --- | --- |
| A list of exclusions in the rollout | It ends with the rollout, so the full cutover would move the customer after all, and it cannot undo a full cutover. |
| A rollout back to the previous generation | The route has one rollout, so one customer would block every stage of the next generation. |

I first missed that a router which a recovery could not reach repeats its last rollback later. It now repeats its pins too.

Each staged job of the fault tests pins its largest organization before the last percentage. Simulated seeds 1 to 14 passed, of which 3, 4, 7, 9, 10 and 13 have stages.
A build that ignored pins when it chose a generation failed both seeds that it ran, 4 and 13, with 37 and 5 violations of `no_earlier_route`.

## Watching a stage

Routers count first pages by the generation that answered. The console cannot query Prometheus, so each router also keeps a summary. That restarts with each
route, since a generation's totals from before a stage would hide the stage. Counting a search takes 166 ns, or 239 ns with 8 threads. Percentiles come from the last 1,000 latencies, which needs no buckets, but cannot be merged:
the client shows the highest among the routers. The sample decodes a body only once its rate limit has admitted it, and a comparison encodes it again for the search's own decoder.

One run each on a shared machine, with three nodes, 160,000 synthetic documents and the command line: a rollback of one organization took 29 ms, and of 999 with names of 256 bytes 0.24 s.
The summary took 32 ms, and a comparison of 5,000 queries with `group_by`, a facet and 25 hits 7.1 s.

## Checking

The checker's route rules now apply to each organization. They trust the route in a reply, so a server that moved too many organizations and
said so would have passed. A new check compares each switch's reply with its request and with the route at its `if_epoch`. The checker shares
the hash function with the server; its distribution and monotonicity have their own test.

Half of the chaos seeds add three stages, their rollback and one more stage. Those choices are drawn last, so each seed keeps its earlier faults.
Seeds 1 to 10 passed, of which 1, 3 and 10 have stages, and so did the next eight seeds with stages (11, 12, 16 and 20 to 24). A build whose
replicas evaluated the rollout for the wrong organization failed seed 20 with 135 violations of `no_earlier_route`.

## Compare

The sample's queries have just been answered by the active generation, so they may be in its result cache and not in the candidate's.
Comparisons and mirrored queries therefore bypass the cache, and the two generations go first in turn. Offering a query to the sample costs
136 ns. The mirror's effect on the first queries after a switch was not measured: with 34 MB of text every index stays in memory.

On 5,000 real documents, with 600 queries of one to three words drawn from them, `simple` against `technical` with a title boost of 3 gave an overlap at
10 of 75%. One query became empty, `would doesn represent`, which is consistent with the Unicode tokenizer keeping `doesn't` whole.

## Explain

The router reads the document as the user, gathers the statistics that a search would, and scores the text itself, so nodes needed no new call.
The total and `matches` come from the real engine on an index of that one document, and the parts from counting tokens. A property test requires
that the total equals the search's score exactly, and the parts' sum to 1e-9. Indexing again costs 0.54 to 0.58 s for 8 MB, and 6 to 7 ms for an ordinary document.
I expected a 16 KB query to be the worst case, since every chunk looped over every term. With windows of 200 tokens it was not (0.69 to 0.74 s, against
0.58 to 1.01 s for two words). The loop now covers only the terms present, for the sake of schemes with tiny chunks, which I did not time.

## The worst gap: analyze on 8 MB

Two schemes, 1.3 million rows of output. The three builds ran in turn, three times.

| Build | Wall time (s) | User time (s) |
| --- | --- | --- |
| First: `Scheme.Analyze`, a stable sort of all tokens, `text/tabwriter` | 6.0, 5.7, 5.8 | 5.2, 4.5, 4.7 |
| Own table writer, which also aligns CJK | 4.6, 5.1, 4.8 | 3.8, 3.9, 3.7 |
| Also the indexer's analyzer, schemes in parallel, and a merge for the sort (not timed apart) | 1.4, 1.6, 1.5 | 1.2, 1.1, 1.3 |

## The whole rollout on real text

5,000 documents, 34 MB, loaded through `/v1/bulk`; one run each, on three nodes. Console times include the clicks and its polling, once a second.

| Step | Command line | Console |
| --- | --- | --- |
| Rebuild and gate | 1.9 s | 3.7 s |
| Compare | 1.1 s (600 queries, both routers) | 0.53 s (300, one router) |
| 10% | 75 ms | 0.25 s |
| 100% | 89 ms | 0.30 s |
| Rollback | 52 ms | 0.13 s |
| Drop | 54 ms | 0.27 s |

Using it showed faults that no test had: a preset list wider than its dialog, a comparison that stayed on the page after its generation was dropped,
`0/0` documents for `g1`, and misaligned CJK in tables.

A second run from the console, in Chromium, used all 50,418 documents (347 MB), loaded with `genswitch import` in 27 s. Three nodes, two routers and the browser
shared three vCPUs. After each switch, one query in each of 138 organizations showed which generation answered. The page logged no error.

| Step | Time | Organizations on `g2` |
| --- | --- | --- |
| Rebuild and gate | 8.4 s | |
| Compare, 643 queries | 1.4 s; overlap 60%, one newly empty | |
| 10% | 0.33 s | 14 |
| 100% | 0.30 s | 138 |
| Rollback | 0.21 s | 0 |
| Drop | 0.29 s | 0 |

## Timings of 0.1.0

Three nodes and two routers from `genswitch up`, with 5,000 documents of [real text](../benchmarks/realtext/README.md) (34 MB, 199
organizations) and no other traffic. The machine had 32 cores and was shared, at a load average near 100. Ranges are of three runs.

| Operation | Small input | Large input |
| --- | --- | --- |
| `rebuild --scheme technical` | 1.9 and 2.2 s (two runs) | See the [benchmarks](../docs/development/bench.md) |
| A stage, with its gate | `percent`: 25 to 51 ms | 1,000 `orgs` of 256 bytes: 80 to 109 ms |
| `POST /v1/compare` | 10 queries: 12 to 18 ms | 10,000 queries: 8.6 to 10.9 s |
| `POST .../explain` | A document of 6 chunks: 6 to 7 ms | 8 MB and a query of 16 KB: 0.56 to 0.67 s |
| `analyze` with two schemes | One word: 15 ms | 8 MB: 1.2 to 1.3 s |
