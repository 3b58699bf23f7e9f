# Under overload, a put that revoked access was refused like any other

**Found by** a model-run test of [the fix for revocations behind a put](k15_revocation_refused_with_bulk_puts.md), which it outlasted.

**Symptom.** During a flood of bulk puts, a bulk line whose `acl` removed a reader got 429. So did such a single put of over 256 KiB.

**Cause.** Only a small single put was compared with the stored ACL after its refusal, by a linearizable read of the whole document.

**Fix.** Leaders compare batches of ACLs with their stores, without a read barrier or the texts. A router asks for that after it or a node has refused a put of any size, and writes the
revoking ones as permission changes. A refused bulk body is checked as it streams by, 1 MiB at a time.

**Test.** `router.TestRevokingPutsOfABulkRequestPassAnOverload`, `router.TestLargeRevokingPutPassesAnOverload` and `replica.TestOnlyAHigherNarrowerACLIsRevoking`.
In the original case, none of 12 is refused.

**Cost.** The 429 of a bulk request with ACLs can come 4 to 6 s later, and costs a parse and a lookup. Routers have 96 MiB more for these. Revoking puts bypass the limits on indexing lag.

**Still open** (`revoking_puts_exceed_their_allowance`). A bulk request gets this priority for 1 MiB and one more put; otherwise an import that changes every ACL would have no backpressure. And a put can be
told from the others only by its lookup, so a flood of the same organization's puts with ACLs that exceeds the lookups' capacity gets some refused: 2 of 16 under 600 clients on 4 busy cores, against 4 of 12 with 6ac343d, in one run each.

**Failed attempts.** Without the allowance, the script passes. But under four loaders that each changed 3,000 ACLs in requests of 14 MB, on 4 cores, 30% and 35% of the lines still got 429.
Another organization's loop of a put and two searches completed 57 and 55 times in 40 s, against 140 and 157 with it. On paper: applying the ACL alone would show the previous text to its new readers. Promoting every put with an ACL would fill the class of permission changes with ordinary imports.
