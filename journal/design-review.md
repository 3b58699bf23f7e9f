# Review of the design

A model that had written none of the code reviewed the module for one job per file, imports that point one way, logic written twice, dead code,
reinvented libraries, vocabulary and identifier types. The [review for correctness](library-review.md) is separate.

## What was read

| How | Packages |
| --- | --- |
| In full or nearly, without their tests | `cli`, `bench`, `localcluster`, `testcluster`, `access`, `admission`, `changelog`, `store`, `transport`, `dispatch`, `statefile` |
| In part | `client`, `router` and `replica` (the search path), `search`, `segment`, `generation`, `catalog`, `node`, `control` |
| Only by tools | `analysis`, `attribute`, `corpus`, `fault`, `console`, `history`, `workload`, `chaos`, `transfer`, `reference`, `model`, and `benchmarks/` |

The tools were `deadcode` of x/tools, a detector of repeated lines, the import graph, a search for fields of `proto/` that nothing reads, and lists of all
function names and of all words in identifiers. No import points upward, and no file outside `pb` has much over 400 lines. The repeated lines were mostly
import blocks and struct tags. The copies below were found by reading and by equal function names.

## Changed

| Finding | Change |
| --- | --- |
| Three copies of "sync a directory", and three of "create it durably". Those of the node and the text files did not sync the ancestors that they created. | One of each, in `statefile`. |
| The rebuild's guard on stale, refused or failed requests omitted those that succeeded on a retry. All other figures counted them. | It counts them, so it is stricter than for earlier results. |
| Six benchmarks each pinned the load generator, four built a generation, and four aligned tables. | One function for each. |
| Four tests for a transient error, two for a gate check that time cures, two retry loops and three hand-written sleeps. | `client.IsTransient`, `Check.IsBehind` and `ctxtime`. |
| `admission/limiter.go` also held tickets. In `cli`, flag checks, erasure and escaping were in unrelated files. | Moved. |
| `disk_available_bytes` was never read, and `go.mod` listed 14 direct dependencies among the indirect ones. | Removed; sorted. |
| A few metaphors, such as "victims", and verbs without a noun. | Renamed. Short methods whose receiver is the noun, such as `Usage.add`, remain. |

## Left

- `changelog`, `clustermap` and `generation` each declare a `NodeID`, with conversions between them. One type would do.
- `bench faults` and `bench script` overlap. The first has absolute times, which the scripts for several machines need.
- `client` repeats the router's JSON types, so that it imports nothing internal.
- Only tests call `attribute.Encode` and `localcluster.StartProcess`, from other packages.
- `transport.Link` does by hand what gRPC did, for the gain in [messaging.md](messaging.md).
- `bench grow` has `--orgs` where the other benchmarks have `--organizations`.

## The duration of the tests

On two cores of a busy machine, two packages run at a time, each with one cluster. The suite used 21 CPU-minutes, so more concurrency was not the remedy.
The long tests were those whose open-loop traffic overloads half of the machine: the slower they run, the more requests they get.

| Test | Beside another cluster | Alone | With both cores |
| --- | --- | --- | --- |
| `bench resize`, whose 14 processes were pinned to one core | 269 s | 59 and 126 s | 45 and 40 s |
| A chaos seed | 47 to about 230 s | about 45 to 75 s | |

These tests now take a lock that excludes the clusters of other packages, on machines with one slot only. Two tests that mostly wait take no slot. No limit,
seed, schedule or rate changed. The run before the change was abandoned after 11 minutes, with `e2e` still to come. With the lock the suite passed in 14.3 minutes, with
compiled packages cached, before the resize benchmark got both cores. Running two `e2e` clusters at once was not tried.
