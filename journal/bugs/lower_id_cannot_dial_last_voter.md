# Two nodes elected no leader if only the higher ID could dial

**Found by** an independent model-run check of the replication fixes.

**Symptom** A firewall dropped the connections from the lower ID to the higher one, and the third node was killed. Every group stayed `leaderless`.

**Cause** Only the link that the lower ID dials accepted messages in the other direction.

**Fix** Both links accept them. The lower ID uses the other's link while its probes fail, and probes once its own link has failed beside a working one.

**Test** `TestLowerIDAnswersOnLinkThatHigherIDHasDialed`.

**Cost** A node of an earlier release always answers on such a link, so a mixed pair can use two connections instead of one. A snapshot still needs its sender's own connection.
