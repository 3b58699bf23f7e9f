# The simulator

## Problem

Faults were tested only on real processes and clocks. A seed took 40 s on two cores, did not repeat, and failed at times on a busy machine.
A prototype ran real nodes in one `testing/synctest` bubble, with its own checker and four faults. It caught 3 of 4 injected defects, and 28 of its 40 seeds repeated.

## Design

**Reuse package `chaos`.** It has 43 kinds of fault, a schedule, the workload and the checker, and touches processes through nine methods. So the simulator implements those methods, and `fault.Plan` became
the state of a process in place of a package variable. Every fault and script then runs in both worlds, and none is written twice.

**Make the process a concept of the runtime.** The prototype killed a node by copying its directory and canceling its context, so the dead node went on running, and it could not pause one.
In the overlay, each goroutine and timer inherits a process. A goroutine that becomes runnable joins its process's queue, and the bubble's root goroutine releases one at a time.
A kill or a pause is then a flag, and a slow machine is a longer step.

| Option for the order of goroutines | Result |
| --- | --- |
| Seed Go's own scheduler, without preemption or garbage collection (the prototype) | Memory grows without a bound, and each system goroutine disturbs the run queue. |
| **One runnable goroutine, chosen by the seed** | The collector and preemption stay on, since they cannot let another goroutine run. |

**Replace `net.Dialer` and `net.ListenConfig`,** not the product's dialers. The client, the workload and the transport then need no seam. The product has two, both behind the tag `simulator`:
the router's handler, and a build worker as a goroutine.

## Why seeds did not repeat

| Cause | Found by | Remedy |
| --- | --- | --- |
| Maps with pointer keys are ordered by addresses. `ingest` starts one goroutine for each key of such a map, and `context` cancels children in that order. | Reading. It is the likely cause in the prototype, which was not confirmed. | All such keys have one hash. |
| Each new map draws a random number, and `crypto/tls` caches certificates by weak pointers, so a collection shifts the stream. | Reading. The change alone did not make seeds repeat. | Maps read the state without advancing it. |
| The cleanup of a segment calls `unix.Munmap`, whose mutex `unix.Mmap` shares. A step that met it ended early. | A binary trace of all steps. 5 of 8 seeds differed. | The step waits for the cleanup. 14 of 15 seeds then repeated. |
| The first remedy waited only while spinning, which a starving mutex skips. | Inference from the remaining seed. | It waits before the semaphore. |
| A `select` adds its timers to the heap in the order of its channels' addresses, and a timer drew its rank among equal times whenever it entered the heap. | A trace of all random numbers showed the extra draw, and reading gave the addresses. 7 of 40 seeds differed. | A timer draws once, when it is created. 40 of 40 seeds then repeated. |

Wrong guesses: the length of the directory's name, the start time of the process, and the collector's interruption of `cleanHead`, after whose removal 12 of 40 seeds differed. A trace with one `println` for each step hid the cause in 18 of 18 runs, and a buffered one showed it in 1 of 6.

## What it found

- **The checker missed three injected defects,** because virtual time stands still within a step: a search that starts at the instant of an acknowledgement counted as concurrent. The recorder's clock now rises with each reading.
- **The reference and the product disagreed** on a term whose sampled frequency exceeds the number of chunks (464 of 460), in seed 8. The reference was wrong.
- **[A damaged manifest hid rows](bugs/damaged_manifest_hides_rows.md)** in seed 104.
- **No other bug of the product,** in 1,013 seeds with 706 virtual minutes, spread over six commits during the work on cluster version 3. The goal of 10,000 minutes would take about 65 hours of CPU time (an extrapolation).

Scripts detect all injected defects that have one. Random faults are less sure. Of seeds 1 to 20, with `-bugs`, all detected `skip-read-barrier`, and 9 `trust-guessed-user`. The other defects were not measured that way.

## Seeds with witnesses, staged snapshots and delegated builds

A seed that leaves 7 after division by 8 ran `TestSimulatedCopySurvivesAFault`, and any other `TestSimulatedFaultsBreakNoPromise`. **None failed.**

| Commit | Seeds | Random faults: seeds | Virtual minutes | Interrupted copies: seeds | Virtual minutes |
| --- | --- | --- | --- | --- | --- |
| 4eef9f0e | 2000 to 2609 | 534 | 353 | 76 | 27 |
| f8af829d | 4000 to 4442 | 388 | 256 | 55 | 19 |
| 83f70af0 | 5000 to 5448, 6000 to 6277 | 637 | 430 | 90 | 32 |
| 5bb50389 | 7000 to 7259 | 228 | 158 | 32 | 11 |
| Total | | 1,787 | 1,196 | 253 | 89 |

These 1,285 minutes took 30 minutes on 32 cores that other work shared, so the goal of 10,000 is not met. At that rate, it needs about 4 hours (an extrapolation). Seeds from 8000 are unused.

Two tests on real processes had become wrong meanwhile, and were replaced. `interrupted_copy_keeps_replica_indexing` never reached its trigger, because a staged index directory appears with complete files.
`TestExportUnderLoadRestoresStateAtItsEnd` required equal scores in two clusters, whose [noise](score-noise.md) differs. It failed 11 of 24 runs, and its replacement none of 24.

## Cost

Figures are CPU time on a shared machine with a load average of 30 to 120.

| Run | CPU time | Virtual time |
| --- | --- | --- |
| Seed 1 with the corpus and the filler of real runs | 57 s | 43 s |
| A fifth of the corpus, and filler without words | 28 s | 42 s |
| Also a sixth of the traffic, half of that corpus, and no repairs | 8 s | 45 s |
| A script with a defect | 0.3 to 1 s | 0.2 to 31 s |

The remaining profile is flat: the product's own work for each request. The scripts and 70 seeds took 1,216 s of CPU time, so `.ci/run` has 50 seeds, about 35 virtual minutes, and `.ci/full` over 200 minutes.

## Not done

- Power loss drops only unsynced writes through `vfs.FS`. Segment files of workers, and creations, renames and removals, survive it.
- The workload has no rollback of some organizations, no repository backup and no `recover`.
- The tracking of documents that have left a page has a property test, and no injected defect.
- A mixed cluster needs two binaries, so only the finalization is simulated.
