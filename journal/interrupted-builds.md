# Builds after a power loss or a restart

## Unsynced files

A build [uses its files before their sync](faster-rebuild.md#using-a-file-before-its-sync). The fault injector's lost writes never covered them, because workers and copies bypass its filesystem.
A review found no path to a wrong answer or a lost document, and two defects:

| Defect | Fix |
| --- | --- |
| Opening a file reads only its trailer and headers. One with an unwritten sector in between counted as built, so its generation could pass the gate before a search met the damage. | A file has the mode 0700 until its sync. A start verifies all its blocks, and syncs it. |
| Closing a generation waited for whole files at the disk budget's rate. | The sync stops within 512 KiB. |

A suffix or a marker file would not follow the hard links of a split, and verifying every file would make each start read the whole index.
If a filesystem loses the mode but keeps the later rename, the damage is still found when a block is read.

Three nodes then ran on an ext4 image. They were killed during a build, with two files unsynced, and restarted from a recovered copy of the image, three times.
Both files were missing each time, and none was torn. The gate passed, and 150 queries had the hits and scores of an undisturbed build. Only unit tests cover torn files.
In a first attempt, the second build never became ready. That script had not synced its own restored copy before the next loss; the failure did not recur once it did.

## Repeated work

If all replicas restarted, each skipped the units of its own files without offering them, so a replica that was behind built them again: 6 of 6 in a test, and now none.
Followers now also wait for the leader's plan, since views that differ give units that differ. A unit that is running at a kill, or whose only copy is on a dead node, is still built again.

Three nodes on 8 cores built 345 MB of real text with `technical`, without traffic, once each. These runs precede the [limit on workers](cold-workers.md), so even the healthy one repeats a third.

| Fault | Seconds | MB that each node built; a killed one counts from its restart |
| --- | --- | --- |
| None | 4.9 | 151; 161; 150 |
| The third node is stopped for 80 of every 100 ms or so | 4.4 | 225; 220; 78 |
| It restarts at 155 MB | 4.1 | 174; 184; 15 |
| It is lost at 166 MB | 4.5 | 166; 173 |
| All restart at 164 MB, with 181 MB left | 5.4 | 90; 91; 92 |
