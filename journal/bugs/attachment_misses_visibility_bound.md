# A ticket with a Base64 attachment was not searchable within 5 s

**Found by** an independent model-run test of storage.

**Symptom** On an idle cluster, 8 MB of it appeared 7 s after the 200, and a small put meanwhile got 429.

**Cause** Its indexing took about 10 s, and the leader acknowledged it after 3 s.

**Fix** [In sections](../analysis-sections.md) it takes about 6.5 s. The acknowledgment of a text of over 2 MiB waits for its indexing for up to 6.5 s, or until 0.75 s before the request's deadline.

**Test** `replica.TestAcknowledgmentOfALargeTextWaitsAsLongAsItsCallerCan`.

**Cost** Such a put takes up to 6.5 s instead of 4. A text that takes over 11.5 s still misses the bound: 8 MB of `a1b2-c3d4-...` took 13 to 14.5 s on a shared core. Its profile is flat. Fewer variants would need a new filter name, and would not help existing generations.
