# A reader of the feed delays requests without a membership

**Found by** an independent model-run test of [the feed's hold of membership writes](feed_readers_starve_export.md), which caused it.

**Symptom** Over links with 40 ms of delay, a split organization sent 80 bulk requests a second with a member of a group that is both allowed and denied. While a reader polled, a fifth of its plain puts took 0.8 to 1.3 s instead of 0.26 s.

**Cause** Held requests kept their bulk slots in the router, of which an organization has 48, so its other requests queued. A build with four times the slots had no delay.

**Fix** Once it is parsed, a request of up to 1 MiB with a split organization's membership moves to a limiter of its own. If that is full, it keeps its bulk slot.
A model-run review found that eight requests of 1 MiB filled half of that limiter, so that further ones would get 503 instead of waiting for a leaderless partition. That rule no longer applies to it.

**Test** `TestRequestThatMayBeHeldLeavesTheBulkClass`, `TestRequestThatLeftTheBulkClassMayWaitForALeader`. In two runs of the original case, the slowest plain put took 0.42 and 0.54 s instead of 1.58 s, and no request failed.

**Cost** A router admits 256 further requests and 32 MiB. An organization with over 240 held requests at one router, or with larger ones, still delays its other bulk requests.
