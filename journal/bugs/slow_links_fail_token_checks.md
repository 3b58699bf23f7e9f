# Over slow links, token checks got 503

**Found by** repeated runs of `slow_links_lose_leaders`.

**Symptom** With 400 ms of delay on every link, the first search with a token after 3 s without requests got 503, and so did every admin request with a token other than the root token.

**Cause** A check waited 1.4 s for a read of a partition, which takes two round trips of 0.8 s.

**Fix** The wait grows by twice the median of the router's last eight round trips, up to the 3 s of a lease. A request deducts that from its timeout, so its 503 still comes within 10 s.

**Test** The script.

**Cost** A router that is cut off after slow round trips refuses requests after up to 3 s instead of 1.4 s.

**Limit** The lease still lasts 3 s from the start of its read, so tokens fail once a read takes that long.
