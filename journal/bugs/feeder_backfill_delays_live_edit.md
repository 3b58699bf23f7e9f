# A backfill of large tickets delayed another organization's redaction

**Found by** an independent model-run test of the clients and tools.

**Symptom.** During a backfill of 20,000 tickets of 100 KB, another organization's edit took 26 to 35 s. During a bulk update of them, it took up to 13 s.

**Cause.** A batch had 500 entries of any size, and let the next one be claimed after its first request. So 32 batches of 50 MB held every slot.
The live entry then came last in its own batch, which was in ID order.

**Failed attempt (66e1fc9, undone).** A batch ended with the line that exceeded 1 MiB, and returned its unread entries to their queue.
The edit then took at most 0.5 s. An independent model-run test of that change found two regressions, since each of the 32 slots now held 1 MiB instead of 500 entries:

- At 4 Mbit/s, an update of 150 tickets of 100 KB left 94 pending after 150 s, where it had taken 33 s. Its requests shared the link instead of being serial, and timed out.
- An update of 2,000 such tickets for a partition without a majority held every slot. Another organization's redaction took 12.2 s instead of 0.3 s.

**Fix.** At most 16 of the 32 batches hold backfill entries, and those come last in a batch. The edit took 0.4 to 0.7 s, and neither regression returned.
A live update of 16,000 tickets can still hold every slot, which the expected failure `feeder_bulk_update_delays_live_edit` shows.

**Tests.** `TestBackfillLeavesSlotsToLiveEntries` and `TestLiveEntriesPrecedeBackfillInBatch`.

**Cost.** A backfill has half as many requests in flight, so it can take twice as long where their latency limits it, as with an unavailable partition. That was not measured.

**Later fix.** [No organization holds over half of the batches](../feeder-backlogs.md), tested by `TestBacklogLeavesSlotsToLiveEntries`.
