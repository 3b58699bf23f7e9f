# A reader of the feed delays requests without a membership

**Found by** an independent model-run test of [the feed's hold of membership writes](feed_readers_starve_export.md), which caused it.

**Symptom** Over links with 40 ms of delay, a split organization sent 80 bulk requests a second with a member of a group that is both allowed and denied. While a reader polled, a fifth of its plain puts took 0.8 to 1.3 s instead of 0.26 s.

**Cause** Inferred, not confirmed: held requests keep their bulk slots in the router, so the organization's other requests queue.

**Fix** None, and none was attempted. The hold lasts at most 3 s, and without it an export may never end.

**Test** `feed_reader_delays_plain_puts`, an expected failure that depends on timing.
