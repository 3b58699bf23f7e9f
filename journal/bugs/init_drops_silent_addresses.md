# `init` ignored the silent addresses of a name

**Found by** a model-run review of the fixes to `--join`.

**Symptom** By reading: with one name for all nodes, `init` refused while some were still starting, or created a cluster without them, although they might belong to one.

**Cause** It used only the answering addresses, because one machine may have addresses on which its node does not listen.

**Fix** If several nodes answer for a name, or `--join` has fewer names than `--replicas`, `init` waits for all its addresses of one family.

**Test** `node.TestJoinNameOfSeveralNodesKeepsItsSilentAddresses`.

**Cost** An outdated address of such a name makes `init` fail at its timeout, with that address in the error.
