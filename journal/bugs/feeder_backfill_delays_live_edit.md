# A backfill of large tickets delayed another organization's redaction

**Found by** an independent model-run test of the clients and tools.

**Symptom.** During a backfill of 20,000 tickets of 100 KB, another organization's edit took 26 to 35 s. During a bulk update of them, it took up to 13 s.

**Cause.** A batch had 500 entries of any size, and let the next one be claimed after its first request. So 32 batches of 50 MB held every slot.
The live entry then came last in its own batch, which was in ID order.

**Fix.** A batch ends with the line that exceeds 1 MiB, and returns its unread entries to their queue. Within it, organizations alternate and the backfill comes last.
The size of a claim follows that of the last lines. In both cases, the edit now takes at most 0.5 s.

**Test.** `TestBatchOfLargeTicketsSendsOtherOrganizationsAndReleasesTheRest`.

**Cost.** Entries of large tickets are claimed and released several times. In one run each on a loaded machine, before and after: the backfill took 35 and 35 s,
the bulk update 49 and 51 s, and a backfill of 100,000 tickets of 6 KB 42 and 44 s.
