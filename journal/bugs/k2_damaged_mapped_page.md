# A damaged mapped page omitted hits

**Found by** an independent model-run test of storage.

**Symptom.** After one bit changed through another mapping of a segment file, fresh answers lacked a hit.

**Cause.** Searches verified their pages only if the process had seen a major fault or an inotify event since the last verification.

**Fix.** Every read of a mapped segment verifies the pages that it used. The change counting is deleted.

**Test.** `TestDamagedPageNeverChangesAnAnswer` and `TestDamageOfResidentPageIsDetected` write through a second mapping.

**Cost.** Every search hashes the pages that it reads, which only paging nodes did before. Merges and copies hash their inputs once more.
With `BenchmarkSearch` on mapped segments, queries per CPU-second fell by 8% to 21% by their kind (medians of three alternating runs on a busy machine).
That includes the other fixes of the engine.
