# `base64Encode` did not find `base64_encode`

**Found by** an independent model-run test of the search engine.

**Symptom.** Under `technical`, a query missed every spelling in which some parts were joined and others separate.

**Cause.** The query had two spellings: each part at its own position, or all at one.

**Fix.** A sequence can have `Parts`, each of which is either at the next position or in the same token as the one before, which their pair proves.
`followParts` matches all divisions at once.

**Test.** `TestSpellingsOfAnIdentifierFindEachOther`, `TestSpellingsMayHaveRemovedParts`.

**Cost.** Such a sequence takes a bitmap of each document that has all its parts.

**Failed attempts.** One alternative for each division is exponential. Capped at 16, by the kind of boundary, it missed `client.getS3BucketAcl2Name` for its
spaced phrase.
