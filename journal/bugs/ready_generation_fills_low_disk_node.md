# A generation that became ready filled a low disk

**Found by** an independent model-run test of indexing.

**Symptom.** A node with 300 MiB free had paused its build. Within 5 s after the other nodes made the generation ready, it had 1 MiB free.

**Cause.** Only a generation that was not ready paused on a low disk, and a late minority no longer blocks readiness. The units of a ready generation
checked the reserve but claimed no space, so dozens passed the check together.

**Fix.** A scan that started as a build keeps its units paused on a low disk, whatever the state of the generation. Every unit claims three times its
text in the `diskspace.Ledger`. A build repeats a refused claim; the scan of a restarted replica leaves that unit to rounds.

**Test.** `TestBuildStaysPausedOnLowDiskOnceItsGenerationIsReady`, `TestUnitOfBuildWaitsUntilItFitsOutsideTheReserve`.

**Cost.** That replica does not serve the generation until it has space. Fewer units run at once on a nearly full disk. The factor of three is an estimate.
