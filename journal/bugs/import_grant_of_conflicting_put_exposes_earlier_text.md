# Under overload, an import applied the grant of a conflicting put

**Found by** an independent model-run test of the clients and connectors.

**Symptom** Two batches had different puts of version 8, and the second allowed everyone. Both were refused, the second's ACL awaited version 8, and the retry of the first exposed its password.

**Cause** No router saw both edits. The importer compared refused edits only for `set_acl` lines, so a membership after two such edits leaked too, by reading.

**Fix** An edit that has the version of a refused one and other content counts as failed. Its dependents are [withheld](../withheld-lines.md), and its own ACL only revokes while its text is refused. For the same reason, the Go client repeats an invalid line with a refused put of its document.

**Test** `transfer.TestLinesFollowAnEditThatReusesTheVersionOfARefusedOne`, `client.TestRetryOfAPutWithAnACLRepeatsTheInvalidLineOfItsDocument`.

**Cost** Under overload, two outdated edits of one version also withhold their dependents, until the next import.
