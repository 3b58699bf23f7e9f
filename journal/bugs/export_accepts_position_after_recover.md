# After `recover`, a router accepted an earlier backup position

**Found by** an independent model-run test of recovery.

**Symptom** With two silent lost nodes, `export --after` with the root token succeeded on some routers after `recover` had ended. The increment hid that the standby had writes which the primary had lost.

**Cause** A page took its `history_id` from the router's map. The root token does not wait for a lease, so that map could precede the recovery of the partitions that the page read.

**Fix** Each read returns the recovery number of its partition's configuration, which `recover` delivers before it ends. If that exceeds the map's, the router fetches the map and answers 503. The retry gets the 400.

**Test** `TestFeedRefusesAPageOfALaterRecoveryThanItsMap`.

**Cost** One retry. Until it has the new map, a router still refuses a position of the new history with 400.

**Failed attempts** Requiring a lease for the feed was rejected: the root token must be able to export without one.
