# A restored ACL without a value broke the feed

**Found by** an independent model-run test of access and limits.

**Symptom** Every request for the feed panicked in the router.

**Cause** An earlier release's `reset_acl` is restored as an open ACL of version 0, which the feed emitted as a `set_acl` without lists.

**Fix** The feed emits `reset_acl` for it, which also repairs clusters that have been restored already.

**Test** `e2e.TestRestoredRegistersWithoutValuesReachTheFeedAndExports`.

**Cost** None.
