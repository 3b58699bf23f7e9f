# A snapshot that outlasts every scrub

## Problem

`erasures_keep_replacement_from_completing` is open. A snapshot needs a minute on a link of 1.4 Mbit/s, and an organization is erased every 10 s. The replica never arrives.

A scrub starts after one second for each 2 MiB of the node's texts, and then waits about 32 s for a transfer. So this needs a link below roughly 2 MiB/s, and erasures or removals of replicas at shorter intervals than the transfer.

## Options

None has landed. Two things must change together: a scrub ends the transfer, and it truncates the entries that follow the snapshot.

| Option | Verdict |
| --- | --- |
| Let the transfer finish | It breaks the bound of erasures, which is the stronger promise. |
| Copy the rest of the snapshot to a file, and interrupt only if it has an erased organization | The transfer ends, but the log after it is gone, so the next snapshot starts from nothing. |
| Keep those entries | They hold the erased text. Redacted entries would give the recipient other digests. |
| Send only the chunks that the recipient lacks, as `rsync` does | It would solve both. But it needs a new call, and the recipient must keep files with erased data as its reference, within the same bound. |
| Continue from the last key, and send the rows that have changed since | The same, and the restore must then merge instead of replace. |

## A prototype

An erasure should not end a transfer whose snapshot lacks the erased organization, as in the script. A prototype tried the best case of that rule: while a transfer ran, a scrub neither waited for snapshots nor interrupted them, and kept its retired text files.

In one run of 260 s, no transfer was interrupted, and the recipient restored its first snapshot after 66 s. It still never became healthy. The sender had purged its log meanwhile, because that held the erased texts, so the recipient needed another whole snapshot.
The recipient then had data, and so had to scrub for each missed erasure too. The prototype was discarded.

So any fix must make a repeated transfer shorter than the interval between two purges, which only the last two options do. Both need a new call, and erasure of a partial snapshot's files. That is too much risk for an outage that needs a slow link and ends by itself:
a minute without erasures, or as long as the transfer takes, lets the replica arrive.
