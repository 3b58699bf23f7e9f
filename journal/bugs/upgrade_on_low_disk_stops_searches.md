# After an upgrade on low disks, the active generation waited for space like a build

**Found by** an independent model-run test of the operator's tools.

**Symptom** A cluster of 6ac343d served with 400 MiB free on each node. After its upgrade, every search was 503 until the disks grew, although it had 6 MB of text.

**Cause** The start replayed the generation's creation from the log, so the scan that replaced the outdated segments counted as a build, also after the replay of
`ready` and the cutover. Builds pause under twice the reserve. Corrupt segments take the same path.

**Fix** If a generation's directory exists when it opens, only the `building` marker makes its scan a build. A split now writes its child's marker at once, since a paused child starts no scan.
Exempting the active generation was rejected: it leaves the rollback target stalled, and lets a cutover resume a real build on a low disk.
A replica whose whole `segments/` directory was deleted, and that replays the creation, [was fixed later](lost_segments_wait_for_disk_space.md).

**Tests** `generation.TestReplayedCreationOfFinishedBuildIsNotPausedOnLowDisk` and `TestChildOfPausedBuildHasBuildMarker`.

**Cost** A build that a version without markers left unfinished continues without catch-up passes, and no longer pauses once other replicas have made it ready.
