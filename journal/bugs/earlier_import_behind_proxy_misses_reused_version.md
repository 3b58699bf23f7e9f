# `grant_awaits` of a withheld edit missed a reused version

**Found by** reading, as the limit of [the earlier fix](earlier_import_behind_proxy_exposes_text.md).

**Symptom** Behind a proxy, the previous release's `import` sent a membership after a withheld redaction that reused the stored version. The new member read the previous text.

**Cause** The router copied the edit's version to `grant_awaits`, and the document had reached that already. Any sender that followed the field had the leak; the headers only decided whether `import` did.

**Fix** The router reads the stored version, and the content unless the edit is newer. After a conflict, or without an answer, the field has the next version, as for 409.

**Rejected** The status 400 for every sender without `Genswitch-Withholding`: a program may replace an invalid put by a delete. A 503 for the whole request after a failed read: one unavailable partition would hide all other outcomes.

**Test** `ingest.TestGrantAwaitsTheNextVersionIfAWithheldEditReusesAStoredOne`, and the case of this name.

**Cost** A read for each withheld edit, and 5 s for an unavailable partition. If the next version was only assumed, a sender that awaits it hides the document until its next edit or a repair.
The reads of cluster version 1 do not have the text's own version, so that is also assumed for a put with another text whose version an attribute update has reached.
