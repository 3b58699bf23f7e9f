# A slow document blocked its organization's puts

**Found by** an independent model-run test of indexing.

**Symptom.** A document of 8 MB under a scheme with ten stemmers was never indexed, and every put to its organization got 429.

**Cause.** Each attempt of a task had the same timeout of 30 s, and a task of one document cannot be halved. Given enough time, the worker
returned a segment of 68 MiB, which the node refused as a frame of over 64 MiB.

**Fix.** The timeout of a task doubles each time that it expires. The logged error names it. A worker's reply may have up to 2 GiB.

**Test.** `TestDocumentThatExceedsTheTaskTimeoutIsIndexed`, `TestWorkerReturnsSegmentAboveTheDefaultFrameLimit`.

**Cost.** The attempts that time out take up to twice as long as the one that succeeds. The organization's puts get 429 until then.
