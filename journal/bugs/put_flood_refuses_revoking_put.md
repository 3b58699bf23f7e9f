# During a flood of puts, a put's revocation is refused with its edit

**Found by** the model-run test of overload.

**Symptom** Beside 12,000 clients, 39 to 53 of 100 revoking puts got 429 without `acl_result`, and their documents stayed readable. Plain ACL changes succeeded.

**Cause** By inference, all refused puts share one admission class, and those beyond its limit are refused unread.

**Fix** Open: not reached. [Two remedies were rejected on paper](../overload-left-open.md).

**Test** The script, an expected failure. Its control has 2,000 clients.
