# `recover` revived a token whose revocation a running router knew

**Found by** a model-run test, which had only documented it.

**Symptom** The only survivor missed a revocation, and returned at a new address. The router reached it only after `recover`, adopted its map, and accepted the token again.

**Cause** A router reported a replaced map only after a restore of disks. A recovery was taken to have got every map.

**Fix** A router also reports the map that a recovery replaces, and the control group copies its revocations. A rollback that only that map had stays undone: the operator has since served and checked the recovered route, and no process could reach the router before.

**Test** `TestMapThatRecoveryLackedStillRevokesItsTokens`, and the case of this name.

**Cost** One control call from each router after a recovery. The token works until the router has reached the cluster.
