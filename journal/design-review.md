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

## The largest types, after a47f7d4

A later review, also by a model, found that short files hid very large types. The goal was that no hand-written type has over 80 methods.
These are counts by `go/types`, without tests, package `pb` or the tag `faults`. A type's columns are its fields, methods and mutexes.

| Measure | a47f7d4 | 4bec216 |
| --- | --- | --- |
| `changelog.Group` | 45/202/3, in 30 files | 37/63/1, in 18 files |
| `changelog.Host` | 35/81/4 | 34/62/2 |
| `router.server` | 18/120/0 | 21/73/0 |
| Other functions that take the `server` | 3 | 15 |
| `store.Store` | 22/65/3 | 16/57/1 |
| `client.Client` | 6/68/0 | 4/75/0 |
| `search.searcher` | 30/73/0 | 30/75/0 |
| `replica.replica` | 14/52/1 | 18/72/1 |
| Types of over 80 methods | 3 | 0 |
| Duration constants | 329 | 350 |
| Other numeric constants | 1,079 | 1,142 |
| Functions of over 80 lines | 2 of 5,314 | 3 of 5,999 |
| Packages | 64 | 89 |
| Lines | 95,361 | 107,310 |

The review had counted 266 duration and 660 numeric constants in a47f7d4, by a method that it did not record. The table counts every named constant of the module,
also local ones and enumerations, in the same way for both commits.

The goal is met, but the code and its constants have grown, and `replica.replica` has gained 20 methods. Some of the router's handlers are functions that take the `server`.
With those, 88 functions can reach all its fields, against 123 before. It still has the audit log and the report of lost cluster maps.

[The change log](change-log-structure.md) has its own entry. The router and the client were split as follows. The options were compared by reasoning, and no speed was measured.

| Part | Became | Rejected |
| --- | --- | --- |
| Following splits | `routing.Table` | A part of the searcher. Writes, erasures, the feed and restores need it too. |
| A search's calls and retries | `searcher.Searcher` | A part of `coordinator`. That does no I/O, so that a model can run it through every interleaving. |
| Cursors | `cursor.Pager` and `Codec` | A part of the searcher. A handler authorizes a request between decoding its cursor and searching. |
| Document reads, erasure, sampling and mirroring | One type each, in `router` | A package each. They have two or three methods. |
| The client's probes and choice of a router (it had reached 84 methods) | `router` and `routerList` | A client for each area of the API, which would break its users' code. |

Renaming by regular expression made two mistakes that `go vet` could not see: it changed a message of `recover`, and it missed a program in `testdata`. Both are fixed.
`deadcode -test` finds no unreachable function. Outside generated code, the repeated lines that a detector found in the changed packages were import blocks, struct tags, lists of constants and the error handling of short functions.

## The largest types, after d84ecc23

These are method declarations, as `TestNoFurtherTypeExceedsTheMethodLimit` counts them. Without that test, two types had passed the limit of 80 again. It exempts
them until they are split. Fields, mutexes and constants were not counted again.

| Type | Methods |
| --- | --- |
| `client.Client` | **90** |
| `generation.Index` | **82** |
| `replica.replica` | 75 |
| `router.server` | 74 |
| `workload.Workload` | 73 |
| `replica.Service` | 71 |
| `changelog.Group` | 65 |
| `changelog.Host` | 63 |
| `store.Store` | 61 |

The release binary imports `testing/bench` for `demo` and `bench`, but not `testing/chaos`. Only `store/kv` imports Pebble's `sstable`; `store` uses Pebble's main package, and others only `vfs`.
