# An import from OpenSearch never advanced on a slow link

**Found by** an independent model-run test of the connectors.

**Symptom** A page that took over a minute to transfer failed, and was requested again in the same size.

**Cause** The minute for repetitions also limited each transfer, and one stalled connection used all of it.

**Fix** An attempt ends only after 45 s without data. Smaller pages are then unnecessary.

**Test** `TestStalledResponseIsRepeatedAndSlowOneCompletes`.

**Cost** A search that takes over 45 s to begin its response fails, instead of one over 60 s.
