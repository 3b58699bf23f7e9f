# A page of the feed gets its 503 late if a second partition is silent

**Found by** the model that wrote [the fix for a partition without a leader](feed_page_fails_after_ten_seconds.md), as its limit.

**Symptom** One partition has no majority for 5 s, and then all replicas of another pause. The 503 comes over 10 s after the page's start.

**Cause** A call ends early only once a replica has answered that it knows no leader. Otherwise it has its own 8 s, since silence looks like a slow link.

**Fix** Open: not reached.

**Test** The script, an expected failure. Its control has only the second fault.
