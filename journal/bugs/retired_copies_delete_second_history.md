# Copies of retired nodes deleted their second history

**Found by** a model-run test of the lead that histories without a common member go undetected.

**Symptom** Three disks were copied and replaced. The copies were started, and acknowledged a write. When the later disks returned, the copies got the map that retired them, and deleted that write.

**Cause** A retired node discarded its data without comparing histories. In the other direction, a node fetched a newer map from a seed only about once a minute.

**Fix** A retired node that has missed no recovery waits for a control leader, and compares its history with the map's nodes. After a conflict it exits, and keeps its data. A node fetches a newer map at once from a seed that its own map lacks.

The first attempt compared at once, and the case still failed: the later nodes had new addresses that the map lacked, and their silence counted as no conflict.

The original history does not stop. Otherwise starting the old disks of retired nodes would stop a cluster that has rightly dropped them. Histories that never meet, or whose maps have equal versions, stay undetected: that is [two old disks](k6_two_old_disks.md).

**Test** `TestRetiredNodeKeepsSecondHistory`, and the case of this name.

**Cost** A retired node joins again 0.8 s later.
