# An export with default flags never completed below about 18 Mbit/s

**Found by** an independent model-run test of the clients and tools.

**Symptom.** With 165 MB in 16 partitions and a link of 2 MB/s, every export ended after a minute with exit code 4.

**Cause.** Sixteen pages of 8 MiB shared the link, so none arrived within its minute.

**Fix.** If a router is ready, such a page gets a second minute as the only request. Later pages are read serially, and each that takes under 4 s doubles
the concurrency. An export in which no page fails for a minute behaves as before.

**Test.** `TestExportCompletesIfConcurrentPagesTimeOut` and `TestLoweredConcurrencyRecoversOrFailsOnce`.

**Cost.** The first minute is lost. If only some partitions are unavailable, an export fails after two minutes, not one. A full page still needs 1.2 Mbit/s.
