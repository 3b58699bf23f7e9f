# An export of an earlier release can publish a text from before its redaction

**Found by** a model's reading, and then reproduced with 0.1.0.

**Symptom** An export under writes had the secret text and the public ACL. After its restore, a stranger read the text.

**Cause** Releases up to a47f7d4 copied the change feed, which has only the last write of each register.

**Fix** Open: no fix is possible. [Two histories give the same file](../earlier-exports.md#an-export-under-writes-is-no-cut), and the text must be served in only one.

**Test** The script, an expected failure. Its control stops the writes first.
