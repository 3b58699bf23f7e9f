# The feeder's superseded put canceled its own revocation

**Found by** an independent model-run test of the clients.

**Symptom** A document's text was stuck at a foreign version. After a comment was deleted, old and new members still found it.

**Cause** The put's text lost, but its ACL applied, and superseded the empty ACL of the revocation.

**Fix** The feeder marks the key as stuck, raises its version and enqueues another revocation. Puts of a stuck key allow nobody. Once one applies, the mark is cleared and the key is enqueued again.

**Test** `TestDocumentIsHiddenWhileItsTextIsStuck`.

**Cost** A new column, which `upgrade.sql` adds, and two more privileges. The first put is what reveals the foreign version, so its readers see the stuck text until the revocation follows, which takes a retry
if the feeder dies in between. That is open (`feeder_shows_stuck_text_until_response`).

**Failed attempts** Marking the key as stuck with every revocation that takes access away closed the interval, since the first put then allows nobody. But in 10 of 10 ordinary reassignments, the requester lost the ticket for 0.1 s,
against 0 of 10 without it, so it was undone. Reading each document's version before its put was not tried: it adds a request, with the whole text, to every line.
