# A starting node could touch 8 GiB before it listened

**Found by** a run of CI, in which `recover_refuses_unwritten_partition` failed because its restarted survivor did not listen after 4 s.

**Symptom.** On 32 cores, about one restart in eight logged nothing for seconds. The script then failed in 10 of 30 runs, and in 6 of 14.

**Cause.** A goroutine dump showed `reserveHugeHeap` clearing its allocation. Go skips that only if none of the allocation's pages has been used before. If it starts on a freed page
at the end of the heap, the runtime clears, and so touches, all of it. The first guesses, a port that another process had taken and a fault in the survey of `recover`, were wrong.

**Fix.** The reservation consists of pieces of 16 MiB, so a used page costs one piece. The script then passed 14 of 14 runs. A build worker's reservation of 512 MiB had the same mistake, and uses the same function. Deleting the reservation would give up
[7% of the nodes' CPU time](../serving-cpu.md).

**Test.** `cli.TestReservingTheHeapDoesNotTouchIt`.

**Cost.** A few garbage collections of an almost empty heap at the start.
