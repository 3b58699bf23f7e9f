# A late ACL passed the omitted ACL of a refused put

**Found by** the model-run test of clients.

**Symptom** Under overload, one request had a put with ACL 3, which repeated the stored lists, and then one with the older, wider ACL 2. Both got 429, and everyone read the document.

**Cause** ACL 3 changed nobody's access, so it was left to the retry. Only a later `set_acl` made it mandatory.

**Fix** So does a later put with an older ACL. A newer one does not, since that would hide each document that an overloaded request edits twice.
In a later window of 50,000 lines, the older ACL is withheld with 429 instead. To write every ACL before the last window would hide all refused documents.

**Test** `ingest.TestOlderACLPassesNoACLOfARefusedPut`. With the finder's two scripts, the read now gets 404, although the second expects 200 for the older ACL. They need a real overload or a small disk, so they are not kept.

**Cost** The router keeps one version for each document whose ACL a request has omitted.
