# A control leader that could not dial blocked a rollback

**Found by** an independent model-run test of replication.

**Symptom** A firewall dropped the connections that the control leader dialed. Every rollback returned 202, and some organizations stayed on the other generation.

**Cause** The leader had the highest ID, so its heartbeats used connections that the others had dialed. It must dial to deliver a configuration.

**Fix** That of [the opposite direction](unreachable_leader_keeps_partitions.md).

**Test** `TestLeaderBehindFirewallYieldsForGood`.

**Cost** As there.
