# --allow and the warning about missing ACLs skipped put lines

**Found by** an independent model-run test of the clients.

**Symptom.** A put without `acl` was applied without a message, and nobody found it.

**Cause.** Only lines without `op` were examined.

**Fix.** Such a put counts in the warning, and is refused with `--allow`. Lines of the feed are exempt. Applying the flag would be unsafe: an ACL with
the content's version can supersede a `set_acl` line.

**Test.** `TestPutWithoutACLIsReported`.

**Cost.** None.
