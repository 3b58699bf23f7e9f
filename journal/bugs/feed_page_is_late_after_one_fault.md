# A page of the feed gets its 503 late if a partition's leader accepts no connection

**Found by** a model that tested the time limits in the API's table of errors.

**Symptom** Two of five nodes stop accepting packets, while their own connections still work. Pages get 503 after up to 15 s.

**Cause** One of those nodes wins the election of a partition after about 6 s. The page's first call then succeeds, and its second has 8 s of its own.
A call ended at the page's deadline only if a replica had answered that it knows no leader, and this replica names one.

**Fix** After that deadline, a failing call also ends if a replica names a leader whose last lookup has failed. The slowest of 32 pages took 8.6 s in the first run afterwards, and under 11 s in three more.
Ending every failing call to a group that answers lookups was rejected: a page on a slow link has late calls too.

**Test** `TestLeaderlessDeadlineEndsCallToGroupWhoseLeaderIsSilent`.
