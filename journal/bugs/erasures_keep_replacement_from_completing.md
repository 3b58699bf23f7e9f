# Over a slow link, erasures keep a replaced disk from getting its replica

**Found by** the model-run test of storage.

**Symptom** A snapshot needs a minute at 1.4 Mbit/s, and an organization is erased every 10 s. After 140 s, the replica is still a learner.

**Cause** A scrub ends the transfer, and truncates the entries that follow the snapshot.

**Fix** Open: tried and failed. With [a prototype](../interrupted-transfers.md#a-prototype) the first snapshot arrived, but the recipient needed another whole one.

**Test** The script, an expected failure. Its control erases nothing. It limits the connections that the recipient opens too, since a filter by port missed the texts that it fetches.
