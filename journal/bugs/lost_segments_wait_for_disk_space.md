# A replica without its segments waited for disk space to index the active generation

**Found by** the model that fixed [upgrades on low disks](upgrade_on_low_disk_stops_searches.md), by reading.

**Symptom** A node crashed after a cutover, and `segments/` was deleted. With 400 MiB free, its searches got 503 for 1 MB of text.

**Cause** The start replayed the generation's creation. Without a directory, that scan counted as a build, and builds pause under twice the reserve.

**Fix** A scan is no build if the node's cluster map has its generation as active when it opens. A cutover still resumes no build that is already paused.
Other ready generations are not exempt: without space they would be indexed into memory, at the expense of the active one.

**Test** `TestLostDirectoryOfActiveGenerationIsIndexedOnLowDisk`, and the case of this name.

**Cost** A node that was down for a whole build and its cutover now indexes that generation on a low disk, as the recipient of a snapshot does.
If the node crashed before it had stored the map of the cutover, it needs a second start.
