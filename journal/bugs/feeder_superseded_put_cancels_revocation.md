# The feeder's superseded put canceled its own revocation

**Found by** an independent model-run test of the clients.

**Symptom** A document's text was stuck at a foreign version. After a comment was deleted, old and new members still found it.

**Cause** The put's text lost, but its ACL applied, and superseded the empty ACL of the revocation.

**Fix** The feeder marks the key as stuck, raises its version and enqueues another revocation. Puts of a stuck key allow nobody. Once one applies, the mark is cleared and the key is enqueued again.

**Test** `TestDocumentIsHiddenWhileItsTextIsStuck`.

**Cost** A new column, which `upgrade.sql` adds, and two more privileges. The first put is what reveals the foreign version, so its readers see the stuck text until the revocation follows, which takes a retry
if the feeder dies in between. That is open (`feeder_shows_stuck_text_until_response`).

**Failed attempts** Marking the key as stuck with every revocation that takes access away closed the interval, since the first put then allows nobody. But in 10 of 10 ordinary reassignments, the requester lost the ticket for 0.1 s,
against 0 of 10 without it, so it was undone.

Two further changes were built, and both passed the script:

| Change | Time until a new requester could read, with a line for an unavailable partition in the batch (one run each) |
| --- | --- |
| None | 0.2 s |
| Read the versions first. A `write` token cannot get a document, so this sent attribute updates at version 1, which are never visible. | 7.9 s |
| Send the put without the requester, and grant access once its text is accepted. | 7.7 s |

Both need a bulk response, which waits for its slowest line. So an outage of one partition would delay other organizations, and with the first change their redactions too. Neither was kept.
A request for each document would avoid that wait, but replaces each request by up to 1,000. The remaining option is a new API field that applies a put's ACL only with its text.

**Later fix** [`exact_text`](../feeder-backlogs.md#stuck-texts), tested by `TestStuckTextIsHiddenWithoutAnyResponseUntilItsRepair`.
