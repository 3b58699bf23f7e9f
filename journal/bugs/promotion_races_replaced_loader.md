# A loader could act for a source that had been replaced

**Found by** a model's reading of the loader. 317 rounds on real processes did not show it.

**Symptom** A loader that had found backup 1 current could activate it after a request had asked for backup 2, or start an upload beyond a requested backup.

**Cause** A worker is stopped only after the map has changed, and its commits had no precondition.

**Fix** Each of a loader's commits requires the source for which it was planned.

**Test** `backup.TestLoaderOfAReplacedSourceChangesNothing` forces that order.

**Cost** None.
