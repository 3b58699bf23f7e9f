# The feeder never sent a document that took over a minute to transfer

**Found by** reading, after [the same bug in `import`](large_document_fails_on_slow_link.md).

**Symptom** At 13 KB/s, each request with a line of 4 MiB ended after a minute.

**Cause** The feeder's timeout for a request ignored its size.

**Fix** A request of one line gets another second for each 6.4 KiB, the slowest rate that a router accepts. The Go client still ends an attempt that makes no progress.

**Test** `TestSingleLineMayTakeMinutesToTransfer`.

**Cost** If the routers hang, such a request fails only after all of the client's attempts.
