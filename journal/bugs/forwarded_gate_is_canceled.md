# A forwarded gate was canceled after 8 s

**Found by** an independent model-run test of scale.

**Symptom** A router that could not reach the control leader answered every cutover with 503 after 8 s, if the gate took longer.

**Cause** A control call outlives `CallTimeout` only while its leader is confirmed, and only the leader's own direct answer counted.

**Fix** Each path is confirmed by its first hop: the leader itself, or the follower that forwards to it. This covers `verify` and `org split` too.

**Test** `dispatch.TestForwardedControlCallOutlastsTimeout`.

**Cost** None.
