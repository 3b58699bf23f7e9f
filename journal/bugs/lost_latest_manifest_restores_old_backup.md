# After the loss of the latest manifest, an older backup counted as the latest

**Found by** a model's reading of the code, and then reproduced on processes.

**Symptom** `restore --activate` opened the previous backup, in which a revoked user could read, and `backup verify` found nothing.

**Cause** Only the manifest showed that a backup was complete. Its chunks look like those of an interrupted one.

**Fix** After the manifest, the controller writes a marker with the same sequence into the same directory, and deletes the previous marker. The listing then still has that sequence, and the manifest is reported as missing.
5489277e parses such a name in the same way, so it notices the loss too, and prunes the marker.

A field in the descriptor was rejected: every backup would rewrite, under a lock, the one object without which nothing opens. A separate object would add a read to each poll of a standby.

**Test** `backup.TestLossOfTheLatestManifestIsDamage`, and the case of this name.

**Cost** One write and one deletion for each backup. The loss of both objects, or of a manifest whose controller died before the marker, is not noticed.
