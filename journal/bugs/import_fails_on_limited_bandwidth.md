# An import of large documents failed over a link of 10 Mbit/s

**Found by** an independent model-run test of the clients and tools.

**Symptom.** Eight documents of 5 MB ended after a minute with `overloaded` from an idle cluster.

**Cause.** A router requires about 512 KiB/s of each upload. A request of one line cannot be divided, and all eight were retried at once.

**Fix.** Such a request is repeated alone, [like a page of an export](export_fails_on_limited_bandwidth.md).

**Test.** `TestImportCompletesIfConcurrentLargeDocumentsTimeOut`.

**Cost.** The first minute is lost. A line of over 32 KiB that keeps failing on a ready router can end the import after two minutes, not one.
A document that is too large for the link even alone still fails.
