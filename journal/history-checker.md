# The history checker

All figures come from a 32-core AMD EPYC machine that other builds and clusters were using at the same time (load average
30 to 200). They are single runs: read them as orders of magnitude.

## The problem

The benchmark, the demo and the fault runner need one verdict on every promise, made only from what clients saw. It must
never raise a false alarm under concurrency, retries and late events, or nobody will believe it. It must also cope with the
`standard` profile: 1.5 million documents, 10 GB of text, and 2,650 requests a second for minutes.

## How to decide what was possible

| Option | Verdict |
| --- | --- |
| A general linearizability search | Not built. Its cost is exponential in the overlapping calls, a write with an unknown outcome overlaps everything after it, and a query reads many registers, so the history does not split by key. |
| A model in the client, checked as answers arrive | Not built. A hit can arrive before the acknowledgement of its write, and a write can be refused after a hit showed it. It also leaves nothing to inspect afterwards. |
| Time bounds on each version, after the run | Chosen. |

Every register keeps its highest version, so the order of its values is known without a search. A value is possible from the
start of its first write until a client has seen a higher one. One backward pass computes these bounds, and each check is a
binary search.

The leak rule needs more. Checking content, ACL and memberships each against the whole query would accept old memberships with
new content, which is exactly the defect that a query over several partitions can have. So the checker looks for one instant
at which all were possible. Intervals that intersect contain the latest of their starts, so only the starts of writes need
trying, and usually the first candidate succeeds.

The route is treated the same way, with the epoch as its version. A cutover with an unknown outcome could land at any later
time, which would excuse the earlier route for the rest of the run. The workload therefore sends every switch with `if_epoch`.

## How to check matches without 10 GB of text

A put is recorded as a revision number and two hashes. Each revision ends with two unique terms, so the right answer to a
query for one follows from the registers alone. Scores need the text: the workload stops editing one organization at a time,
and the checker regenerates that organization and runs the brute-force reference. The checker works out for itself whether
the documents were unchanging, and does not trust the workload's schedule, since an edit can still be in flight.

## Cost

`go test ./internal/testing/history -run '^$' -bench StandardProfile` checks a load of 1.5 million documents and five minutes of traffic,
without reference comparisons. The file is 169 MB. CPU time and peak memory include writing that file.

| Version | Check | CPU | Peak memory |
| --- | --- | --- | --- |
| `encoding/json`; equal ACLs shared | 14.6 s | 137 s | 1.86 GB |
| `go-json-experiment` decoder; principal names shared | 10.2 s | 76 s | 1.25 GB |

The two changes were not measured separately. Sharing whole ACLs was a wrong guess: nearly every ACL names its own requester,
so there was little to share. Decoding is still a third of the CPU time. A binary format would be faster, but JSON lines can be
searched with `grep` when a violation needs explaining, and the check is not on any critical path. Memory is proportional to the
number of documents, so 50 million would need tens of gigabytes (an extrapolation); checking a range of organizations per pass
would bound it.

The generator used 0.7 to 1.05 cores at the rates of the `standard` profile, against a cluster that could not keep up on the busy machine.

## Evidence that it works

- Each rule has a correct and a violating history that differ in as little as one timestamp.
- 100 random linearizable histories with late, repeated, refused and unknown writes raise no alarm.
- Real clusters raised none either: on synthetic and real text, with 500 writes a second on 60 documents, and with nodes killed
  and paused in turn.
- Each of these defects, planted in a real cluster, was reported within about 10 s of traffic at 80 queries and 80 writes a second:

| Planted defect | Rules and violations |
| --- | --- |
| `skip-read-barrier` | `no_older_version` 23, `fresh_complete` 21, `no_leak` 15, `no_deleted_document` 5, `no_lost_write` 2, `visibility` 1 |
| `forget-tombstones` | `no_deleted_document` 42, `no_lost_write` 22, `no_leak` 10 |
| `apply-older-versions` | `no_lost_write` 62, `no_older_version` 56, `fresh_complete` 8, `one_generation` 8, `visibility` 6 |
| `ignore-member-removals` | `no_leak` 627, `fresh_complete` 4, `visibility` 4 |
| `hide-staleness` | `fresh_complete` 19 |
| `mix-generations` | `one_generation` 44 |
| `skip-gate` | `gate` 1 |
| `acknowledge-route-early` | `no_earlier_route` 1,458 |

## Erasure, prefixes, sorting and totals

| Feature | Check |
| --- | --- |
| Erasure | A tombstone above every version on each document, so the existing rules apply. Memberships get none: that would excuse a hit that passes a deny list because they were erased first. |
| Prefix | The reference, and a probe for the prefix of one document's markers, which needs no still period. |
| Sort | Every answer must be in the order of the attributes of the versions that it shows. The reference also finds a missing first hit. |
| Total | In a still period, between the matches that were readable throughout and those that may have been. |

The queries have their own random source, and the erasure is a schedule's last draw, so a seed keeps its faults and its other traffic. Regression seeds run without both,
and so does the benchmark. Unit tests give a violating history for each check. Each of these edits of the server, made once and not kept, also failed chaos seed 5:

| Edit | Violations |
| --- | --- |
| A prefix skips terms that are four or more bytes longer | `one_generation` 34 |
| An ascending sort takes an array's greatest element | `one_generation` 13 |
| The router reports the last partition's total | `one_generation` 11 |
| An erasure is acknowledged and not applied | `no_deleted_document` 5,059, `no_lost_write` 631, `one_generation` 101 |

My first edit for prefixes passed. It changed only what snippets highlight, which the checker does not record.

## What it found

No wrong answer, but a collapse under CPU starvation. With the race detector on, and the cluster confined to two cores that other
programs also used, 150 requests a second plus probes were too many. Of 13,368 requests, 927 were refused and 9,785 failed or were
dropped. Permission changes were no faster than edits (median 36 s, retries included), and the control group did not answer, even
right after the traffic had stopped. No rule was violated. The cause was not investigated here.

## Mistakes

- The `gate` rule first required only the documents written 10 s before the cutover. A short run has none, so it made 3 checks.
  The check `built` also guarantees everything before the create request; with that, the same run makes about 100.
- Retries hid 503s: a request that succeeded on its second attempt counted as a success. It now counts as degraded.
- A rollback whose lookup of the epoch never succeeded left no record, so its 30 s were not checked. This showed when a
  cluster under the race detector was starved of CPU, and `GET /v1/route` timed out 11 times in a row.
- The first test of a planted defect made the oracle ignore removals and expected a leak in every random history. Two of ten had
  none: the extra memberships also trigger deny lists, and the checker reported the defect as lost writes. The test now plants a
  defect that can only leak, and requires that nothing else is reported.
