# A snapshot that outlasts every scrub

## Problem

`erasures_keep_replacement_from_completing` is open. A snapshot needs a minute on a link of 1.4 Mbit/s, and an organization is erased every 10 s. The replica never arrives.

A scrub starts after one second for each 2 MiB of the node's texts, and then waits about 32 s for a transfer. So this needs a link below roughly 2 MiB/s, and erasures or removals of replicas at shorter intervals than the transfer.

## Options

None was built. Two things must change together: a scrub ends the transfer, and it truncates the entries that follow the snapshot.

| Option | Verdict |
| --- | --- |
| Let the transfer finish | It breaks the bound of erasures, which is the stronger promise. |
| Copy the rest of the snapshot to a file, and interrupt only if it has an erased organization | The transfer ends, but the log after it is gone, so the next snapshot starts from nothing. |
| Keep those entries | They hold the erased text. Redacted entries would give the recipient other digests. |
| Send only the chunks that the recipient lacks, as `rsync` does | It would solve both. But it needs a new call, and the recipient must keep files with erased data as its reference, within the same bound. |
| Continue from the last key, and send the rows that have changed since | The same, and the restore must then merge instead of replace. |

Until then, a minute without erasures, or as long as the transfer takes, lets the replica arrive.
