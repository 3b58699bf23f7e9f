# A slow document could not be replaced

**Found by** a model's reading of the code.

**Symptom.** While a document of 8 MB was being indexed for a minute, a short put for the same ID got 429.

**Cause.** The organization's lag refused all of its puts, and nothing ended a task whose text was superseded.

**Fix.** A put of at most half the size of a text of over 2 MiB that a worker is indexing passes the check. That put, or a delete, cancels the task.

**Test.** `TestSmallerTextOrDeleteCancelsTheTaskOfALargeDocument`.

**Cost.** A replacement of similar size still gets 429. Accepting each one could keep the organization's round from ever ending.
