# A partition of one organization's memberships never splits

**Found by** the model that [designed splits](../splits.md). **Open.**

**Symptom.** A partition stays above its size limit if three quarters of it are one organization's memberships. No write is lost and no answer is wrong.

**Cause.** All memberships of an organization have its home key, and a split cuts between keys.

**Why it is open.** A search resolves nested groups behind one read barrier of one log, which is what makes a revoked membership take effect at once. Spreading
them over logs needs new keys and a new read protocol, whose mistakes would be leaks. No cut between the present keys can divide them, so no fix keeps the format.

A split pauses its partition because records apply in order, and a replica learns the cut only from the split's record. Building the child beforehand needs a new record that announces
the cut. Copying afterwards would apply revocations to a catalog while it is being copied, and the child's keys would still wait.

Neither was attempted: formats and protocols change only for lost data, a leak or a wrong answer. A revocation during the pause is acknowledged late, but never before it holds.

**Test.** `checks/known_bugs/cases/k21_memberships_never_split.py` and `split_pauses_revocations.py`, which are expected to fail. In the second, a revocation took 0.5 and 0.7 s instead of 0.02 s.
