# Backlogs and repairs in the PostgreSQL feeder

**Problem.** [On a slow link](bugs/feeder_stalls_on_slow_link.md), a backlog's concurrent requests all timed out. And [one organization's bulk update](bugs/feeder_backfill_delays_live_edit.md)
held all 32 batches. An earlier fix of the second had made the first worse, and had let an unavailable partition delay other organizations.

| Option | Verdict |
| --- | --- |
| A fixed lower concurrency | Requests for an unavailable partition would hold it for 10 s each. |
| Halve the bytes in flight after a timeout | The client repeats a request for a minute before the feeder learns of it. Not built. |
| Only smaller requests | A line can have 1 MB. |
| A window that starts at 2 MiB, grows with fast requests and halves with slow ones | Chosen. Revocations and batches of one request that are not full bypass it, and a response with a 503 line counts as fast. |
| A fixed limit of batches for each organization | With a limit of 8, four backlogs hold every batch again. |
| No further batch for an organization that holds as many as are free | Chosen. One gets 16, and k get about 32/(k+1) each. It replaces the backfill's own limit. |

Both earlier expected failures passed, in one run each. These runs repeat the earlier fix's regressions, with tickets of 100 KB. The versions alternated on a shared machine at load averages of 25 to 600.

| Scenario | Seconds before | Seconds after |
| --- | --- | --- |
| 150 tickets at 4 Mbit/s | 32.9, 47.9, 33.9 | 34.1, 35.3, 33.9 |
| An edit while 2,000 tickets wait for a partition without a majority | 0.2 in all 15 | 0.2 in all 15 |
| 4,000 tickets on a fast link | 5.4, 44.1, 8.3 | 10.5, 15.7, 10.3 |
| The same with the final window, at a load average of about 30 | 7.1, 9.2, 6.0 | 7.7, 7.1, 7.2 |

In the first three rows, the window could grow only to twice the bytes in flight. Those fall as responses arrive together, so it grew far more slowly than I had expected.
`TestBacklogForAnUnavailablePartitionEnlargesTheWindow` failed in 10 of 20 runs under the race detector, and in none of 40 without that limit.

## Stuck texts

The feeder marked a key whose put had lost, and sent another revocation, which left [an interval](bugs/feeder_superseded_put_cancels_revocation.md) in which the stuck text was readable.
`exact_text` closes it, and a column, two functions and two privileges go. `repair` is a separate command. Repairing automatically would need an `admin` token in every feeder,
and after a restore of the database to an earlier point it would silently undo the later revocations.
