# Alternating memberships and ACLs delay a revocation in a split organization

**Found by** a model-run test.

**Symptom** A revocation behind 8,000 alternations waits about 9 s, instead of 0.7 s behind sorted lines.

**Cause** A membership change is ordered with the lines of every partition of its organization, so each alternation costs a commit.

**Fix** Open: tried and failed. [Two ways to group the lines](../grouped-memberships.md) broke the promised order, and were removed.

**Test** The script, an expected failure. Its control sends the ACLs before the members.
