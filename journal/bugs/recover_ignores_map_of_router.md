# `recover` ignored a running router's map, which revived a token and undid a rollback

**Found by** an independent model-run test of the operator's commands.

**Symptom.** The only survivor had missed a rollback and a token's revocation. A router knew both, but its `--join` lacked that node, and `recover` undid them.

**Cause.** A process gave its map only to the addresses of `--join`.

**Fix.** If no member answers there, it tries every node of its map, and then keeps one that has answered.

**Test.** `node.TestWatcherGivesItsMapToSurvivorThatIsNoSeed`.

**Cost.** A process that reaches no member calls every node once a second. A router that knows no survivor's address still cannot contribute its map.
