# A restart turned a paused build into indexing in memory

**Found by** a model's reading of the code.

**Symptom.** A node with a low disk paused its build of a generation that was ready elsewhere. After a restart, it wrote segments down to the reserve, and indexed the rest in memory.

**Cause.** Only the process knew that its scan was a build.

**Fix.** An empty file in the generation's directory marks an unfinished build. The child of a split inherits that state.

**Test.** `TestBuildStaysPausedOnLowDiskOnceItsGenerationIsReady`, which now restarts the generation.

**Cost.** Such a replica finishes its build by itself, instead of copying whole organizations from its peers.
