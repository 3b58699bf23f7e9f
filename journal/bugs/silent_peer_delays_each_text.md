# A silent replica delayed the repair of each damaged text by 2 s

**Found by** a model's reading of the code.

**Symptom.** With a paused voter, every read of a damaged text would wait for that voter's timeout before it asked the healthy one. This was shown only by the test.

**Cause.** `callPeers` asked the voters in turn, always in the same order.

**Fix.** It asks them concurrently, and takes the first success.

**Test.** `replica.TestSilentPeerDelaysNoOther`.

**Cost.** A repair can transfer its text once from each voter.
