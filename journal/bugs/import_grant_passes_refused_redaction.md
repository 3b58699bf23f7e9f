# A grant passed the refused redaction before it

**Found by** an independent model-run check of a record.

**Symptom.** A put removed a password, and a later `set_acl` allowed everyone. A standby with a low disk refused the put of that backup but applied the ACL, so a customer read the password.

**Cause.** Every line without text [passed the refused puts of its request](k15_revocation_refused_with_bulk_puts.md), although only revocations need to. Import also wrote a document's lines in concurrent batches.

**Fix.** A router remembers the documents whose edits it or a node has refused. A later ACL of one that has a feed position passes only if it allows nobody, or if a replica confirms behind a read barrier that it admits no new reader.
Import does not overlap batches that share a document.

**Test.** `router.TestGrantIsRefusedWithTheEditBeforeIt`, `router.TestNarrowerACLPassesTheRefusedEditBeforeIt` and `replica.TestACLGrantsNothingOnlyIfEachReaderAlreadyHasAccess`.

**Cost.** A replayed ACL that both revokes and grants is refused with its edit. As the put's own `acl`, it still has priority. A router parses the start of each refused line.

**Failed attempts.** The rule first covered direct writes too. A ticket's reassignment then got 429 with its edit, although the API promises that it applies.

**Limit.** Memberships are not ordered with documents, so a new member can read a group's old text until the refused put is repeated.
