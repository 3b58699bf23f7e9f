# The feed and writes got 503 while one connection was stalled

**Found by** an independent model-run test, and reproduced with a proxy that holds the bytes of chosen connections.

**Symptom** While one connection from a router to a leader was stalled for 16 s, that router answered writes and pages of the feed with 503. Stalls between nodes caused none in six trials.

**Cause** A page closes idle partitions with a write. A router forwarded a write only after its connection [had failed](failed_call_link_is_not_forwarded.md), or the leader's probes, which use another.
A connection whose bytes are still acknowledged fails after 15 to 20 s, and a call ends after 8 s.

**Fix** A write that has waited for 200 ms sends a keepalive on its link. If no frame arrives within 2 s, writes also go through a follower until one does. A slow leader returns keepalives, so an overload repeats no write.

**Test** `dispatch.TestWriteIsForwardedIfOnlyItsConnectionStalls` and `dispatch.TestSlowCallOnWorkingConnectionIsNotRepeated`. On real processes, stalled connections to one or two of three nodes caused no 503.

**Cost** A link with slow writes carries a keepalive every 2 s. A single reply that takes over 2 s to arrive also counts as a stall. Like any forwarded write, one can reach the leader through both followers.

**Limit** With a stalled connection to every replica, a router can be cut off until those connections fail. With all of a router's connections, or only those of its calls, stalled permanently,
every request ended within 8.1 s, service resumed and a rollback completed after 18 s, and no acknowledged write was missing. That is within the guarantees for a network partition.
A request above 128 KiB uses another connection, which is not probed.
