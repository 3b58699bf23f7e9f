# `backup erase` succeeded in a directory without its mount

**Found by** an independent model-run test of the operator's tools.

**Symptom** The command exited with 0, and a restore brought the organization back. `backup list` showed no backup.

**Cause** The schedule of a controller without the mount had created an empty repository in its local directory. Only a backup checked that the other nodes have the same one.

**Fix** An erasure and a listing check that too, if they find no backup.

**Test** `backup.TestEmptyRepositoryThatANodeLacksIsRefused` covers the listing and the shared check, and the case of this name the erasure.

**Cost** One call to each node for an empty repository.
