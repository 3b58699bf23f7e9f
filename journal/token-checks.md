# How is a revoked token refused without trusting a clock?

**Problem.** A router trusted its token registry for 3 s after confirming it. If a hypervisor froze the router with all its clocks, it
[accepted a revoked token](bugs/suspended_router_accepts_revoked_token.md) for the rest of that lease.

| Option | Result |
| --- | --- |
| Confirm the registry for every request | A further call and read barrier for each search. |
| Replies carry the partition's revision | Too late for a write, which is applied by then. |
| Calls carry the router's revision, and a partition refuses an older one | Every revocation makes requests with valid tokens fail or start again. |
| **Calls carry the token's ID and that revision** | Chosen for searches, writes and reads of registers. The partition looks only at later revocations, of which there are normally none. |

Other requests are rare or reach no partition, so they take the first option. Issuing a user token is among them, and now costs one barrier read.

The check adds about 24 bytes to a call, and no message. Its effect on throughput has not been measured.

Three details were missing from the first draft:

- A request of over 128 KiB bypasses the multiplexed link, so the check also travels as gRPC metadata.
- A new leader may hold the revocation in its log without having applied it. It passes one read barrier in each term before it checks a write's token. `TestFirstTokenCheckOfTermWaitsForCommittedRevocation` forces that state on one replica.
- A 401 must mean that a write was not applied. After an attempt with an unknown outcome, it becomes a 503.

The lease stays. It refuses a revoked token before admission, and keeps a router's revision within the 128 revocations that a partition lists.

**Test.** `TestFrozenRouterRefusesRevokedToken` gives a router a fixed map and a lease that never ends. The script that it replaces patched the clocks of a real
process, and passed by chance whenever the new map arrived first.
