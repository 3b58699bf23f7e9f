# An edit passed a put whose `acl` was misspelled

**Found by** [an independent model-run check of invalid lines](../refused-lines.md#what-an-independent-check-found).

**Symptom** The put was to revoke ann's access, and got 400. She read the text of a later put in that bulk request.

**Cause** The invalid put counted as an edit without an ACL.

**Fix** In fcf7b86b, an unknown object that starts like an ACL counted as one. Later, [any invalid line withheld its document's edits](../withheld-lines.md).

**Test** The script.

**Cost** Not recorded.
