# The feed and writes get 503 while one connection is stalled

**Found by** an independent model-run test, and reproduced with a proxy that holds the bytes of chosen connections.

**Symptom** While one connection from a router to a leader was stalled for 16 s, that router answered writes and pages of the feed with 503. Stalls between nodes caused none in six trials.

**Cause** A page closes idle partitions with a write. A router forwards a write only after its connection [has failed](failed_call_link_is_not_forwarded.md), or the leader's probes, which use another.
A connection whose bytes are still acknowledged fails after 15 to 20 s, and a call ends after 8 s.

**Failed attempt** In commit 84346ec, a write that had waited for 200 ms sent a keepalive on its link, and also went through the followers if no frame arrived within 2 s. Stalled connections to one or two of three nodes then caused no 503.
But the keepalive waits behind the requests, so a slow uplink counted as a stall, and the copies of each write slowed it further. At 100 kB/s, 1,000 of 1,200 puts got 503, where none had before
(`slow_uplink_triples_writes`, from an independent model-run test). That did not end by itself, so the commit was undone.

**Fix** A link now counts received bytes instead of frames, and a server that receives bytes for 0.5 s without sending any sends a keepalive. So a slow link is never silent. After 2 s of silence with a call waiting, the
client opens another connection, one at a time in each process. If that completes its handshake while the link stays silent, the link ends, and its writes go through a follower. A paused or overloaded node completes no handshake, so its calls are not repeated.

**Test** `transport.TestLinkIsReplacedOnlyIfItIsSilentWhileNewConnectionWorks`, with a stall, a paused peer and an uplink of 5 kB/s. The script with real processes passed once before it was removed.

**Other stalls** These were measured with 84346ec. With all of a router's connections, or only those of its calls, stalled permanently,
every request ended within 8.1 s, service resumed and a rollback completed after 18 s, and no acknowledged write was missing. That is within the guarantees for a network partition.
