# Before the finalization, a grant passed a put and an update of one version in its own `refused_edits`

**Found by** reading, as the limit of [the fix for edits that the router refuses](grant_passes_refused_conflicting_update_before_finalization.md).

**Symptom** The grant got 200. The put was then written, the attribute update got 409, and the new reader saw the attribute that it was to replace.

**Cause** Record format 4 awaits that version for both edits, so the put satisfies both. The router could not withhold every such line, since a sender may list edits that have been written.

**Fix** Such a line gets a record of its own, and the router reads the document's version before it. Below the pair's version, the line is withheld, as by format 5. Otherwise format 4 compares the edits with the stored content.

**Test** `ingest.TestGrantPassesNoPutAndUpdateOfOneVersionInItsRefusedEdits`, and the case of this name.

**Cost** A read and a record for each such line. The earlier `import` lists such a pair even if its attributes are equal. If both edits are also refused, it repeats the ACL until it fails with a timeout, and must be run again.
