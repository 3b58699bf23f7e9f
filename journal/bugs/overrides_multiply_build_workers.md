# A build kept a worker process for each override's analyzer

**Found by** an independent model-run test of generations.

**Symptom** 32 overrides left 32 workers with 705 MiB on a node with one core, whose estimate was 512 MiB.

**Cause** Idle workers were kept for 5 s for each scheme, without a limit. So were the builders in the node's process.

**Fix** Both caches have a limit in bytes, beyond which the oldest item is stopped. For workers it is half of their share of the memory.

**Test** `generation.TestIdleWorkersOfManySchemesStayWithinTheirMemory` and `generation.TestIdleCacheEvictsItsOldestItems`.

**Cost** A node with little memory starts workers more often if several schemes alternate. Reusing one worker for all schemes was not chosen: two live generations would keep discarding each other's caches.
