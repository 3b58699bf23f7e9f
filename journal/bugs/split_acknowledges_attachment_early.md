# A split ended the wait of an attachment's acknowledgment

**Found by** an independent model-run check of [the fix for searches during such a split](split_beside_attachment_stops_searches.md).

**Symptom** 8 MB of Base64 was acknowledged after 1 s, and then in no answer for 7 s.

**Cause** The acknowledgment waited for the parent's index, from which the split had removed the document.

**Fix** The wait continues on the node's replica that has the key now, within the same 6.5 s.

**Test** `TestWaitForLargeTextContinuesInTheChildOfASplit`, and the case of this name.

**Cost** The child still indexes the text from its start, so a late split can exceed the bound by that time.
