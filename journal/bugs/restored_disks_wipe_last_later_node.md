# A control group on restored disks wiped the original history's last node

**Found by** an independent model-run test of open leads.

**Symptom** D, E and F replaced A, B and C, and failed. Copies of the first three disks were started, and then D. D was retired, and deleted the only copy of an acknowledged write.

**Cause** A node that the map lacked asked only its own peers for a conflict, and took their silence for none.

**Fix** Such a node registers, and so gives up its data, only if the map has a recovery that it has missed. Otherwise it compares its history with the map's nodes, which stop too.

**Test** `TestUnknownNodeWithoutRunningPeersStopsRestoredDisk`.

**Cost** None without restored disks.
