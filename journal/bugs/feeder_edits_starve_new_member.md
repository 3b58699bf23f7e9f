# Later edits kept the feeder from adding a member

**Found by** an independent model-run test of the fixes to the clients and the search engine.

**Symptom.** Under 400 comment edits a second, a team's new member had no access after 40 s. One edit whose put always failed held new members for ever.

**Cause.** A grant waited for every pending revocation of its team, also later ones. The revocation of an edit ended only with its put.

**Fix.** An entry that must wait stores its key's version and the highest outbox ID of one snapshot. While that version is current, it ignores revocations with higher IDs.
A put that is refused, superseded by a foreign version or not convertible makes the revocations of its edits due, which hides the document and releases the members.

**Test.** `TestGrantWaitsForNoLaterRevocation`, `TestEditThatCannotBeSentHidesItsDocumentAndBlocksNoMember`, `TestSupersededEditBlocksNoMember`.

**Cost.** One more statement for each batch with waiting entries. A key that itself changes before each attempt still waits while its team always has a pending revocation.

**Failed attempts.** None was built. Comparing with the entry's own ID was rejected: a revocation with a higher ID can commit before the grant, or with it.
