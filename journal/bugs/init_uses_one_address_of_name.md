# `init` and `recover` used one address of a name

**Found by** a model-run review of the fixes to `--join`.

**Symptom** With one name for three nodes, `init` would refuse for too few nodes. It was not reproduced with a name server.

**Cause** Only nodes and routers expanded names.

**Fix** Both commands use every address of the name that answers.

**Test** `node.TestJoinNameStandsForItsAnsweringAddresses`.

**Cost** `init` does not wait for the silent addresses of a name, since one may be the unused IPv6 address of a node.
