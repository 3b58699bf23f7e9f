# Over a slow link, the feeder never sends a ticket just under 1 MiB

**Found by** an independent model-run test of [the fix for large documents](feeder_never_sends_slow_document.md).

**Symptom** At 12 KB/s, each request with a ticket of 1,000,000 bytes ends after 60 s. One of 1,125,000 bytes arrives after 95 s.

**Cause** Only a request of one line gets a longer timeout, and a line gets its own request only beyond 1 MiB.

**Fix** Open: not reached.

**Test** The script, an expected failure. Its control has the larger ticket.
