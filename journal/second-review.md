# Review of the changes since 0.1.0

## Question

Most of the system was rewritten within two hours. What can now give a wrong answer, a leak, a lost write, a crash or a deadlock?
A model that had written none of it used the product, and then read the code.

## Findings

Each is fixed.

| Fault | Evidence | Fix | Test |
| --- | --- | --- | --- |
| After the upgrade, importing a backup of 0.1.0 undid a later repair of 0.1.0. | The revoked document was found again. | The upgrade keeps the repair's position. | `store.TestUpgradeKeepsErasuresAndRepairCounts` |
| A cursor of 0.1.0 met scores with other last digits. | Of 40 second pages of tied hits, 11 repeated the first page and 3 were empty. | It is `generation_gone`, which clients already handle. | `router.TestCursorOfAnEarlierVersionIsGone` |
| `offset -.5` and `amount -$50` excluded the number. | Exactly the documents without it were returned. | A hyphen before a number is text. | `search.TestQuerySyntax` |
| A bulk line with any `position`, such as `row 17`, skipped the check for prefixed IDs. | A removal from `group:fin` was `applied`. | Only a feed's position does. | `router.TestStoredPrefixedIDsCanBeReplayedAndRemoved` |
| A merge whose output was damaged crashed the node. | A nil dereference: the error named no segment. | That error is no longer a `CorruptionError`. | `generation.TestDamagedMergeOutputDiscardsNoSegment` |
| A router that paused after reading a switch could apply it after a later one. | Known. | The Go client reads the epoch first, and sends `if_epoch`. | `client.TestEveryAttemptOfASwitchNamesTheEpochBeforeIt` |
| The alert missed revocations behind a first put in a bulk request that was refused whole. | Known. | The router looks for one while it discards the body. | `router.TestRefusedBulkCountsItsPermissionChanges` |

The first fix has a price. A copy that replayed a reset under 0.1.0 knows only its own, later position for it. After its upgrade it takes a change
of that register for superseded if the source made it before that position, and it arrives without a count. That needs an upgrade in the middle of
a restore. Telling a replayed reset from a local repair would depend on how far each replica had applied at its upgrade, and so make them diverge.

### Bulk requests of many lines

| Option | Verdict |
| --- | --- |
| A lower limit on lines | It breaks valid requests. |
| Smaller items, with encoded operations | Estimated at 450 MiB. |
| **Windows of 50,000 lines, whose results are kept as compressed JSON** | Chosen. It also replaces the second parse of invalid lines. |

A partition's failure carries over to later windows, which keeps the order of each register. My first version applied an `erase_org` at the end of its
window, against the API. Permission changes now overtake only the puts of their own window.

The router's peak resident MiB (36 when idle) and CPU seconds, one run each on a busy machine of 32 cores:

| Request | Before | After |
| --- | --- | --- |
| 1.4 million valid lines | 1,209 and 9.9 | 273 and 7.0 |
| 1.5 million invalid lines in 3 MB | 255 and 11.5 | 143 and 6.2 |
| The same in 66 MB | 680 and 12.6 | 262 and 6.8 |

The first is charged twice its body, 126 MiB. Like other charges, that leaves out the garbage collector's headroom.

## What held

| Check | Result |
| --- | --- |
| Twelve scripted scenarios: old and cloned disks, restores, repairs, `recover`, erasure, paused routers | As documented. No file held erased text after 90 s. A rollback took 3.06 s at most. |
| A reloaded catalog under hedged searches | 0 of 25,375 answers leaked. |
| Three upgrades from 0.1.0 after 400 random writes, repairs and resets, with a split and two erasures. One node was stopped, one killed and one far behind. | Equal feeds, documents, hits and tokens, and no divergence after 300 more. `strip_html` generations found the addresses that 0.1.0 dropped. |
| 5,000 random searches of 25,000 real documents under edits and deletes, with ACLs, filters, sorts, totals and cursors | Equal to 0.1.0. Ranked prefixes, whose scores changed, equal the start of a page of 1,000. |
| 3,500 puts, deletes, attribute updates and repairs, whose feed pages were replayed in order, and twice in random order | No difference in the source or either copy. |
| 6,489 queries that `simple` answers, from random Unicode words | The presets lost 8, all prefixes: 7 whose last token has only combining marks, and `I+*`. |
| 240 s under the race detector: 53 cutovers, 20 split requests, 10 erasures and 8 restarts, beside facets and 3,995 probes of memberships and attributes | No race, logged error or wrong answer. |

I then read the changes up to dc243b3, among them scoring from the first round's view and indexing on demand, and repeated some checks. 10,000 more
searches, half on eight partitions, equalled 0.1.0. 0 of 32,615 hedged answers leaked, and a second run under the race detector was clean. None of 2,000
snippets of HTML showed a long comment, script or attribute, although only a prefix of the body is now decompressed.

**I missed one fault** in code that I had read: a compaction released the log of a replica that a shutdown token had stopped. [Seed 10157](chaos.md) found it.
I had checked tokens against copies of a disk, but not against the other users of a stopped replica. Those others hold.

## Tests that existed before

I read every removed or changed line of a Go test, and of `conformance_search.py` and `conformance_writes.py`. Each changed assertion follows a change in
the changelog or a removed mechanism. The guarantees still named `TestNewMembershipsNeverMeetOldACLs`, which the coordinator's model has replaced.
Three workloads changed:

- The planted `acknowledge-before-sync` has one power loss while serving, not two during the build. It must still be detected.
- `TestRecoverEndsWaitForLostVoter` also restarts the token's holder, since the reboot alone no longer needs `recover`.
- `TestLargeMergeRunsInAWorkerAndSurvivesARestart` has 30 documents with more distinct terms, not 60, for the smaller format.

## Remaining limits

- Shutdown tokens cost availability in one new case. Stop three nodes in turn and start the first two: they wait for the third, although none has rebooted.
  The design needs that, and the guarantees now say so.
- A switch over plain HTTP without `if_epoch`, and a pause or resume from any client, can still be applied late.
- The alert sees only as much of a refused body as the client goes on sending.
- A partition whose size is over three quarters one organization's memberships does not split, and logs a warning every 10 s.
- 0.1.0 kept no superseded writes, so a repair after the upgrade cannot know of a revocation that lost before it.

## What I read

The coordinator and `query`; the store, the catalog, apply, splits and divergence; fencing, marks, proofs, tokens, salvage, compaction and forwarding;
`generation` and its workers; segment files and their verification; `pressure` and `batching`; the router's bulk, token and permission code.

Not read: the encoding of postings, the assembly kernels, ranking, the analyzers and import, which only the checks above cover, and the console,
placement, the chaos harness and the benchmarks, which none does.
