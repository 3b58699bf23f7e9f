# No hot partition got a reader while a zone was down

**Found by** an independent model-run test of scale.

**Symptom** Two replicas took all reads while other nodes were idle.

**Cause** A reader required every voter to be up, and the threshold counted dead replicas.

**Fix** A settled group without a move suffices, and only live replicas count.

**Test** `TestHotPartitionGetsReaderWhileVoterIsDown`.

**Cost** A snapshot is copied during the outage.
