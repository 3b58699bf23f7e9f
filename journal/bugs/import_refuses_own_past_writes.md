# The cluster exported a line that it refused to import

**Found by** an independent model-run test of [the fix for copies](copy_spreads_unnamed_mistake.md), which caused it.

**Symptom** After a delete had repaired a restored attribute update, the document's lines got 400. A restore lacked the document, and a standby kept a deleted one.

**Cause** A repair stores its own write in place of the attribute updates that it may not know. The feed listed that delete as both an update and a removal, which the router refuses.
The store's models bypass the router's parser.

**Fix** The feed never lists an update as a removal. That also covers the registers that are already stored.

**Test** `TestEveryExportRestoresItsSource` runs random writes, repairs and imports on three clusters, across all record versions. After each step of the current version, it sends a backup through the router's
formatter and parser into an empty cluster, and requires equal values and no refused or reported line.

**Cost** None.
