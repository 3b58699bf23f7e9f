# A large backlog of few keys stopped the feeder

**Found by** an independent model-run test of the connectors' fixes.

**Symptom** With 3 million entries for 500 keys, every claim timed out, and no new change of any organization was sent.

**Cause** A claim updated all entries of its keys in one statement, which the read timeout of 10 s ended.

**Fix** A claim takes at most 20,000 entries, shared equally among its keys. An acknowledged revocation deletes at most as many further ones.

**Test** `TestClaimOfFewKeysIsBounded`.

**Cost** A larger backlog sends a key's line several times. A put still deletes all earlier revocations of its key in one statement, since no other line would end those of edited text; its third attempt has 5 minutes. [A later fix](feeder_drains_few_keys_slowly.md) bounds that too.
