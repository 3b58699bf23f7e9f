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

Wrong guesses: the length of the directory's name, and the start time of the process. A trace with one `println` for each step hid the cause in 18 of 18 runs, and a buffered one showed it in 1 of 6.

## What it found

- **The checker missed three injected defects,** because virtual time stands still within a step: a search that starts at the instant of an acknowledgement counted as concurrent. The recorder's clock now rises with each reading.
- **The reference and the product disagreed** on a term whose sampled frequency exceeds the number of chunks (464 of 460), in seed 8. The reference was wrong.

## Cost

Figures are CPU time on a shared machine with a load average of 30 to 120.

| Run | CPU time | Virtual time |
| --- | --- | --- |
| Seed 1 with the corpus and the filler of real runs | 57 s | 43 s |
| A fifth of the corpus, and filler without words | 28 s | 42 s |
| Also a sixth of the traffic, half of that corpus, and no repairs | 8 s | 45 s |
| A script with a defect | 0.3 to 1 s | 0.2 to 31 s |

The remaining profile is flat: the product's own work for each request.
