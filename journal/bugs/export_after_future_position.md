# `export --after` beyond the feed's end wrote empty backups

**Found by** an independent model-run test of earlier tests' leads.

**Symptom.** A mistyped position, or one from a cluster whose clock was ahead, gave exit code 0, no changes and the same position.

**Cause.** The feed took a position beyond every clock for caught up.

**Fix.** A position that neither the router's time nor any partition has reached is a 400. For any other, the page closes its partitions up to the position, so that their next changes follow it.

**Test.** `router.TestFeedRefusesPositionOfAnotherHistory`.

**Cost.** While a position is in the future, each page reads the clocks of partitions until one has reached it.
