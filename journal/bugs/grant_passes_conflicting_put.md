# A grant passes a put that got 409

**Symptom** One bulk request redacted a ticket and then allowed eve. The put got 409, because its ACL reused a version. The grant applied, and eve read the previous text.
A fenced version, a reused content version and an attribute update did the same.

**Cause** The router makes grants await the edits that it sees refused. It learns of a 409 only after the record, which has the grant too, is applied.

**Fix** The router marks each edit that precedes a `set_acl` of its document or a membership change of its organization (`precedes_grant`). If `register.Merge` refuses
a marked edit, it raises the awaited version. Fences now hash the text and the attributes, so an exact repetition of a repaired mistake is not awaited.

| Rejected | Why |
| --- | --- |
| Every 409 hides its document | A harmless conflict would remove a ticket from its present readers. |
| A 409 fails the dependent lines | One bad put would refuse its organization's revocations. |
| A 409 ends its record, and the router treats it as a 429 | A file of 250 conflicts would take 250 records and log 31,375 operations. |

**Limits** An edit that got 429 was judged by its version alone, until it [carried a hash](../refused-lines.md).

**Also fixed** A mistaken put that was repeated between the completions of content and ACL applied its ACL to the cleared register, and the document then awaited the mistake.

**Tests** `TestGrantAfterAConflictingPutExposesNoOldText`, `TestGrantAwaitsAConflictingPut`, and five cases of `register.TestScenarios`.
