# `init` took a name of three starting nodes for one node

**Found by** an independent model-run test of operations.

**Symptom** About one attempt in six was refused with "the join list has 1".

**Cause** If no address of a name answered, the name itself was used next, and reached whichever node had started since.

**Fix** Such a name stands for all its addresses in that attempt, which fails unless all answer by then.

**Test** `TestJoinNameStandsForItsAnsweringAddresses`.

**Cost** A timeout names the addresses instead of the name.
