# When a standby opens

A promotion cannot be undone, and an older backup makes revoked documents readable. The first design opened a standby after any error, so that it could always be promoted.
One broken connection, a node without its mount, or a generation that it could not build then lost acknowledged writes in a planned move, with exit code 0.

A standby now opens in three cases:

1. It has the latest backup. A repeated command looks that up again.
2. No node can read the repository's descriptor during the request's first 3 s. The command warns.
3. The operator names a backup. For the loaded one, that reads no storage, so it works after every failure.

Any other failure withdraws the promotion, and the standby keeps following.

| Option | Why not |
| --- | --- |
| Open after a later outage of 3 s too | In a prototype, it lost two backups in an outage of 5 s that the previous release survived. |
| Open on damage, or if the next backup is pruned | Later backups can be restorable, and an object can be put back. |
| Never open without a named backup | The repository can be lost with the primary, and that failover should need one command. |
| Probe only from the controller | Its mount or its credentials can fail alone. |
| One probe with a timeout | One stalled connection, or a pause of the process, would decide. So there are 12 rounds of new reads. |

Case 2 can still lose backups in a planned move, if an outage begins between `backup create` and the promotion. The runbook therefore uses case 3 for those.
