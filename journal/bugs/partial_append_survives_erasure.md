# A half-appended text survived its erasure

**Found by** an independent model-run test of storage.

**Symptom.** The disk filled during the append of a text. After the erasure, its beginning was still in the text file.

**Cause.** The bytes lay beyond the recorded size, so the file seemed to have no garbage.

**Fix.** After a failed write, the recorded size is the file's real one.

**Test.** `TestScrubRemovesPartialAppend`.

**Cost.** None.
