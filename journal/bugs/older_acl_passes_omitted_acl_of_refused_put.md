# A late ACL passed the omitted ACL of a refused put

**Found by** the model-run test of clients.

**Symptom** Under overload, one request had a put with ACL 3, which repeated the stored lists, and then one with the older, wider ACL 2. Both got 429, and everyone read the document.

**Cause** ACL 3 changed nobody's access, so it was left to the retry. Only a later `set_acl` made it mandatory.

**Fix** So does a later put with an older ACL. A newer one does not, since that would hide each document that an overloaded request edits twice.

**Test** `ingest.TestOlderACLOfARefusedPutPassesNoNewerOne`. The finder's script needs a real overload, so it is not kept.

**Limit** The two lines must be in one window of 50,000 lines. Otherwise ACL 3 is unacknowledged, as in separate requests, and ACL 2 holds until the retry.
