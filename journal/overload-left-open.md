# Which reports of overload need no fix in the router?

| Report | Finding |
| --- | --- |
| A put's revocation is refused during a flood of puts (`put_flood_refuses_revoking_put`) | It still shows: 48 of 100, and 47 before the other fixes. Every put of that flood revokes too, so the router cannot tell the hundred from the rest, and the nodes cannot write them all. Moving them to the class of permission changes would refuse plain ACL changes instead. A longer queue would only move the threshold. docs/failed-writes.md now states the limit. |
| Revocations wait in a client's bounded connection pool, behind a flood of searches | They have not been sent, so no router can put them first. It can only refuse the searches sooner, which [the polling loop](overload-goodput.md#refusing-below-the-http-server) does. The Go client has no such pool. I did not run it again. |
| Beside searches, one bulk request of an import often failed | Not reproduced: beside 700 searches a second on one core, all 49,000 lines of 49 requests got 200. A request of 1,000 articles took 21 s, because it was [paced](bulk-pacing.md). My guess is that the earlier generator's timeout ended it. |
| At its descriptor limit, a router closes a parked connection with an unanswered write | By reading, returning a connection needs one more descriptor. The write has not run, and its client sees a failed connection, like any new one at that limit. Avoiding that needs a second implementation of a connection. |
| A connection that was parked has a shorter idle timeout | By reading, 15 to 20 s instead of 2 minutes. No document promises either, and keeping it parked would keep the loop polling. |
