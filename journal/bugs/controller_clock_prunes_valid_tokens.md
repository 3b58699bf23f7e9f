# A controller whose clock was ahead pruned valid tokens

**Found by** a model's reading of the code; reproduced in a unit test.

**Symptom** With a full registry, one creation deleted every token that had expired by the controller's clock. Those were then 401.

**Cause** One clock decided an irreversible step.

**Fix** A token is pruned only if it has also expired by the clock of the requesting router, after all revoked ones, and only as many as are needed,
earliest first.

**Test** `TestOneClockThatIsAheadPrunesNoToken`.

**Cost** A registry that is full of expired tokens stays full, and each change sends all of it. If both clocks are ahead, a creation in a registry of
1,000 valid tokens still removes the one that expires first.
