# `backup erase` succeeded in a directory without its mount

**Found by** an independent model-run test of the operator's tools.

**Symptom** The command exited with 0, and a restore brought the organization back. `backup list` showed no backup.

**Cause** The schedule of a controller without the mount had created an empty repository in its local directory. Only a backup checked that the other nodes have the same one.

**Fix** [An erasure](backups_go_to_unmounted_directory_after_outage.md) checks that too, and so does a listing that finds no backup.

**Test** `backup.TestEmptyRepositoryThatANodeLacksIsRefused` covers the listing, and the case of this name the erasure.

**Cost** One call to each node for an empty repository.
