# `recover` refused a lost address because its replacement "has its data"

**Found by** an independent model-run test of recovery, once. The cause below is from reading the code, and was reproduced in a unit test only.

**Symptom** An empty node ran at an address of `--lost`, and the command exited with 3.

**Cause** A node counted as having its data if it voted in every group that the map places on it, which can be none.

**Fix** The address is accepted while the map has a silent, replaced identity for it. The replacement stays a member. Once that identity is retired, nothing is lost there, and the refusal stays.

**Test** `node.TestLostAddressMayHaveReplacementThatLacksNoReplica`.

**Cost** None.
