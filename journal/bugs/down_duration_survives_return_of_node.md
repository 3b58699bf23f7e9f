# A node's earlier outage counted toward `--dead-node-timeout`

**Found by** an independent model-run test of the fixes to failover.

**Symptom** A node returned and stopped again while the control group had no majority, and was retired early.

**Cause** A new controller continued the recorded duration, however old that was.

**Fix** The record has the controller's wall time, and is ignored after 15 s, or longer in a large cluster.

**Test** `control.TestDownDurationRestartsAfterTimeWithoutController`.

**Cost** The timeout starts anew after such a gap, or if the next controller's clock is over 10 s ahead. The map changes every 5 s for as long as a member is down.
