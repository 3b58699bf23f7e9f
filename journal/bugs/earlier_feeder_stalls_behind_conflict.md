# A lasting conflict kept the earlier feeder from adding a member

**Found by** an independent model-run test of the first version of withholding.

**Symptom** A put of a split organization got 409 on every attempt of the feeder of 5489277e. The `add_member` in its batch was never written.

**Cause** The membership was in a later record, so the router withheld it each time.

**Fix** For the earlier Go client, a conflict hides its document before any later membership of the request, as in 5489277e, and withholds only its own document's lines. The first answer was to upgrade the feeder before the routers, which contradicted the feeder's documented order.

**Test** `ingest.TestMembershipOfAnEarlierClientPassesAConflictThatHidesItsDocument`, and an eighth of the seeds of that package's model.

**Cost** Those senders keep the earlier rule's hidden documents.
