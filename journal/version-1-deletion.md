# Deleting cluster version 1

## Problem

dabfccc8 ran at cluster versions 1 and 2. To agree with replicas of 5489277e, it reproduced that release's scores bit for bit, withheld lines in the router as well as in
the partition, and recognized that release's importer by its headers. That took 88 checks in 43 files, in the packages that version 3 rewrites.
But stored data of all five releases must still open, and four of them know only version 1.

## Options for stored data

| Option | Result |
| --- | --- |
| Raise `Min`, and let a node with older data exit | The operator would need dabfccc8 as an intermediate step. Rejected. |
| Let each node call `FinalizeUpgrade` at its start | Not built. It needs a way around the blockers, and code must still run at version 1 until the call ends. |
| **Count version 1 as 2 in `GetVersion`, and let the first controller commit it** | Chosen. No code runs at version 1, even for an instant. The handshake already keeps 5489277e out. |

Two results of applying a record depend on the partition's stored version: the parents of cut markers, and a restore's work revision. A replica can replay such a record after its peers
have applied it with the earlier release, so these keep `IsVersion1`. Record format 4 stays for the same reason, and because a router of dabfccc8 still sends it for earlier senders.

The cost: going back to 5489277e needs a backup after the first start, and a cluster that dabfccc8 runs at version 1 must be finalized or stopped for the upgrade.
A node refuses query version 1 as `replica_not_ready`, so an earlier router tries another replica and never merges scores of two versions.

## Earlier senders

They take 424 for a line's outcome, so they get 400 for the whole request. The first attempt also dropped the fields `refused` and `line_hash`, which made only their lines invalid.
That leaked: behind a proxy that replaces `User-Agent`, the earlier importer's next batch granted access to an unredacted text. `earlier_import_behind_proxy_exposes_text` found it.
The router therefore still parses both fields, in order to refuse the request.

## Checks

- `TestReleasesOpenAndRestore` opens the data directory and restores the backups that each release's own binary wrote. dabfccc8's archive is new.
- The scripts that start 3b1351c, 6ac343d, a47f7d4 or 5489277e and then upgrade in place have their expected results. Three open ones now pass, since their bugs needed an unfinalized cluster.
- `TestDrillRollingUpgradeFromPreviousRelease` starts from dabfccc8.
- 20 scripts were deleted. Each needed a cluster that runs at version 1, a mixed cluster with 5489277e, or a sender of that release.
- Many unit tests had run at version 1 only because their maps had no version. At version 2, one of package `coordinator` needs 20 rounds in place of 12, and now finds its expected token from the recorded reads.
