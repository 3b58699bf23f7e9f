# A model of the barrier, gate and route protocol

## Problem

Fault tests sample interleavings. The safety argument for a query that spans partitions has several cooperating mechanisms, and a
wrong argument could need an interleaving that no run hits. `internal/testing/model` searches all interleavings of a small instance, and
removes each mechanism in turn to show that the search can fail.

It is a Go test and not a Spin model, so `go test ./...` runs it with no other tool. It models the design and shares no code with the
implementation.

## The instance

One organization over two partitions. The home partition has the route and one membership; the other has one document. The
concurrent events are a member removal, an edit, a delete, a gate, a cutover, a rollback, one deposed leader and a query through
each of two routers. Each of a query's three reads is two steps: the barrier, and the view.

- **Raft is assumed.** A partition is its committed log.
- **A replica is any prefix of that log** at or past the read index, with any watermark, chosen anew for each read. This includes
  the behavior of any number of lagging or restarted replicas, at no cost in states.
- **The second query starts after the first ends.** The first version let them overlap, and did not finish in 90 s. Queries change
  nothing that another reads, and the only property that relates two applies when one precedes the other, so overlap adds nothing.

## Results

The design has 1,987,617 states and 9,675,729 transitions (4 s on a shared machine). None violates a property, and in all 600 final
states the controller and both queries have finished.

| Removed | Violation | Shortest trace | States until found |
| --- | --- | --- | --- |
| The barrier | A hit after an acknowledged revocation | 8 steps | 7,012 |
| The barrier | The old generation after an acknowledged cutover | 15 | 155,417 |
| The barrier's quorum check | The same leak, through the deposed leader | 9 | 17,624 |
| The second membership check | Text written after the revocation, with the membership from before it | 9 | 23,623 |
| The gate | Cutover while a majority lacks the generation | 3 | 170 |
| The gate's position in the route | A replica that missed the gate omits a document written before it | 16 | 263,784 |
| The wait for every partition | The old generation after an acknowledged cutover | 13 | 217,710 |
| One route for the organization | Two generations in one answer | 13 | 104,690 |

`go test -v ./internal/testing/model` prints each trace.

## What it shows, and what it does not

- Leaks are prevented by the barrier and the catalog, whatever the watermark. The gate protects completeness and availability.
- A replica learns the gate's position with the route. Between the home partition's commit of the route and another partition's, a
  replica that missed the gate may answer from a generation that is far behind. The answer says `stale`, so the property about
  old writes is stated only for queries that start after the cutover is acknowledged.
- Not modelled: elections and old disks, a change of controller, a second cutover, a membership that is removed and added again,
  ACL changes (a delete takes the same path), caches, cursors, a builder that drops documents, and time. The history checker and
  the end-to-end tests are the evidence for those.
