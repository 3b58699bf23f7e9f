# An incremental export continued across a restore that a router had shown

**Found by** an independent model-run review of [the fix for lost maps](lost_map_revives_descendant_token.md), which caused it.

**Symptom** All disks were restored while one router was paused, and a token was created. After the router continued, `export --after` accepted a position from the lost history,
so the backups kept documents that the cluster had lost. 954f6d7 demanded `recover` there, and then refused the position.

**Cause** `SupersedeMap` replaces that recovery, but `history_id` depended only on the recovery number.

**Fix** The map records the nonce of the superseded map, and `history_id` includes it. Raising the recovery number would also discard the history of control requests, and interrupt every lease.

A further independent model-run test (`overtaken_router_map_keeps_history_id`) showed that a router silently adopted a restored map with a greater version.
It now reports its lost map then too, which also contributes that map's revocations.

A restore stays undetected if no process returns with a map of the lost history, as in 954f6d7: see [the guarantees](../../docs/guarantees.md).

**Test** `e2e.TestRouterThatMissedRestoreAdoptsRestoredHistory`.

**Cost** One field in the map. Positions from between the restore and the router's return are refused too.
