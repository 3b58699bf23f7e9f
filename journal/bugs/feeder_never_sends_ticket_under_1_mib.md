# Over a slow link, the feeder never sent a ticket just under 1 MiB

**Found by** an independent model-run test of [the fix for large documents](feeder_never_sends_slow_document.md).

**Symptom** At 12 KB/s, each request with a ticket of 1,000,000 bytes ended after 60 s. One of 1,125,000 bytes arrived after 95 s.

**Cause** Only a request of one line got a longer timeout, and a line gets its own request only beyond 1 MiB.

**Fix** A request outside a backlog gets another second for each 6.4 KiB too, since no window makes its retry smaller. Extending every request failed `TestBacklogUsesMostOfASlowLink`: a backlog then used 55% of a link that had become slow.

**Test** `TestFullRequestOfSeveralLinesMayTakeOverAMinuteToTransfer`, and the script. The script had stopped failing when private comments became a section, since its ticket then had only one line. A second, small ticket made it fail again.

**Cost** If the routers hang, such a request of 1 MiB can take 220 s to fail instead of 60 s.
