# An earlier release's `export` of this release's cluster did not restore

**Found by** not recorded.

**Symptom** The export succeeded, but `restore` refused the file if it had a new repair or an awaited text.

**Cause** That command copies the change feed, whose new fields a restore refused.

**Fix** A restore reads the epochs and awaited versions of such a file.

**Test** The script, and `TestFeedLineKeepsEpochsAndAwaitedVersions`.

**Cost** Not recorded.
