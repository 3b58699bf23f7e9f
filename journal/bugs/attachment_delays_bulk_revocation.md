# A bulk request's revocation waited for another client's attachment

**Found by** an independent model-run check of late fixes.

**Symptom** While 8 MB of Base64 was indexed, a `remove_member` behind a put of 152 KB took effect after up to 6.7 s, instead of 0.2 s.

**Cause** A regression of 4868d16d, which held the reply of that put's record. The router sends the membership change only after that reply.

**Fix** That change is [undone](../acknowledgment-behind-large-text.md).

**Test** The case of this name.

**Cost** `attachment_delays_large_ticket` fails again.
