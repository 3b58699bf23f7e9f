# A paused router wrote by the rules of cluster version 1 after the finalization

**Found by** the model-run test of the core.

**Symptom** A router was paused while `upgrade finalize` succeeded. A later `set_acl` with `awaited_version` got 200 from it, and the unredacted text stayed readable.

**Cause** A write follows the router's map, and a leader accepted any version below its own. The finalization waits only for the partitions.

**Fix** A leader refuses a version below its own. The router then prepares the remaining lines of that request for the next version, as after a split, so no client sees an error.
The requests of earlier senders, which need format 4, name version 0.

**Test** `ingest.TestRouterWithAnOutdatedMapWritesByTheRulesOfThePartition`, an eighth of the seeds of that package's model, `replica.TestWriteHasTheRecordFormatOfItsRoutersVersion`, and the case of this name.

**Cost** One more round trip for each write until the router has the map.
