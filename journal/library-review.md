# Review of the safety-critical code

A model that had not written this code read it for interleavings that lose an acknowledged write, give a wrong answer, crash or hang.
It is one reading, not a proof. Each defect below has a test that failed before its fix.

## What was read

| Code | Against | Assumptions that hold |
| --- | --- | --- |
| `changelog`, `wal` | etcd-io/raft 3.7.0: `Step`, `stepFollower`, `restore`, `switchToConfig`, the leader's `MsgReadIndex`, `read_only.go` | A sole voter answers ReadIndex before it has committed in its term, and the barrier guards that. A transfer vote passes the lease, as the proof needs. A snapshot that matches the log only advances the commit index, and its file is discarded. |
| `store`, `textfile` | Pebble 2.1.7: `Flush`, `AsyncFlush`, `commitWrite`, `DisableWAL` | A flush waits for the newest memtable. Texts are synced before each manifest write, and a relocation is flushed before its source is deleted. |
| `transport`, `dispatch` | gRPC 1.86.0: `mem.NewBuffer`, `MaterializeToBuffer` | No decoded message aliases a pooled buffer. A write is not refused as overloaded after an unknown outcome, also across a split. |
| `replica`, `generation`; the gate, delivery, route and splits of `control` | The invariants in `docs/development/architecture.md` | Views, cache keys and copied segments all go by the catalog. |

The placement planner, the search engine and most of the router and the catalog were not read.

## Defects

| Interleaving | Effect | Fix | Test |
| --- | --- | --- | --- |
| A parent applies a split whose child already has an empty replica on the node, while a round is indexing. The store deleted the child's texts before the catalog dropped their documents. | The node reported a healthy store as corrupt, in 10 of 10 runs of the test. | The catalog goes first. | `TestSplitThatDeletesChildRangeDuringIndexingIsNoCorruption` |
| An old disk forgets a voter, the leader creates a replacement on that node, and a node reboots before the voter is removed. | Proofs waited for ever. A reboot of that node alone stopped the replacement, and one of the others stopped the group. | A reply stands for all voters on its node ([old-disks.md](old-disks.md)). | `TestReplacementAnswersProofForForgottenVoter` |
| A process is killed between an fsync and the update of the mark. After its restart, Raft acknowledges that batch without a write. The disk is then replaced by a copy that ends at the mark. | The old disk passed as proven, and its vote could erase an acknowledged write. | Open moves the mark. | `TestMarkCoversEntriesThatOpenRecovers` |
| A restore takes longer than the 10 s retention, so the sweep passes a garbage key before its text arrives. | A deleted or erased text stayed on disk for ever. | Garbage is queued after the last batch. | `TestSweepDuringRestoreLeaksNoText` |
| Raft panics under an RPC handler, and the server recovers it. No trigger is known. | The replica ran on from a half-made change. | The host stops. | `TestRecoveredPanicStopsHost` |

The three earlier rules for a disk that is older than its replica were found safe with one old disk. They were incomplete, as the second row shows.

After the fixes, seeds 1 to 12 passed on a shared machine with `genswitch chaos --faults split,split_and_kill,old_disk,old_disk_majority,reboot,reboot_all,add_node,drain_node`.

## Suspected, not shown

- Apply commits to the store before it updates the catalog. A process that is paused between the two for over 10 s could sweep a text that
  the catalog still lists, and a round would report corruption as in the first row.
- A proof asks the voters of the newest committed membership that a reply names. A voter whose promotion is committed, but known as such
  to none of them, is not asked. Overlapping majorities seem to cover it; [the model now checks it](replication-limits.md).
- Empty answers make a second old disk in one group silent: entries that only those two held are lost, and no operator is asked.
- Pebble's source marks `DisableWAL` as untested. That a crash leaves a prefix of the batches rests on this repository's crash tests,
  and should be checked again at each upgrade.

## The chaos step `dead_node`

It is classed as a lost identity, so it overlaps no empty or corrupt disk, reboot or old disk. Each excluded pair either loses two voters of three,
or makes a proof wait for a voter that is gone for good, for which the design requires an operator's command. It still overlaps kills, pauses, network
faults, splits and moves, and it now ends only when the cluster is healthy. `drain_node` excludes no class. So the schedule is as strict as the
design's promises. The exclusion lasts until the node has joined again, somewhat longer than the risk. The earlier class was never committed, so this
judges the present schedule and the account in [placement.md](placement.md), not a diff.

## A second review

Another model, which had written none of this code, read what the first review left out. It is again one reading.

| Code | Why it holds |
| --- | --- |
| `catalog` | A page shares only append-only payloads with its snapshots. The grant index names a superset for every view from its build on, is refused for older views, and `Matcher.Accept` still decides each hit. |
| Replica search | The cache key holds the whole encoded request, so sort, total and prefixes are in it, and a split changes the catalog number. A text key names one immutable text, so `FetchTexts` needs no barrier. |
| Router search | Each round's principals are resolved between two rounds, which is what the shortcut by hit versions and ACL revision needs. A total never takes that shortcut. |
| Feed, erasure, repair | An erasure is routed by the last key of its range, so a parent cannot erase its child's registers. Both halves of a split inherit it. |
| `answerReadIndex`, slowness | The follower's term is read after its round began, and an unproven follower sends none. The leader's commit index is updated under the lock that the answer holds. Slowness only chooses the target of a transfer. |
| Rollout, tokens, the planner | No defect was found. |
| Explain | Its test already had prefixes. It now has `strip_html` too, and passed without a change. |

| Interleaving | Effect | Fix | Test |
| --- | --- | --- | --- |
| The first suspicion above: apply stalls for over 10 s between its commit and the update of the catalog. | The sweep deleted a text that the catalog listed, which a round reports as corruption. The test stops apply there by running its steps itself; no run has shown it. | The sweep waits for running applies. | `TestSweepKeepsTextThatCatalogLists` |
| An organization is erased after routers have sampled its queries. | Every router served them for an hour. Clearing the sample is not enough, since one router receives the erasure. | A listing first asks each organization's home partition. | `TestNoRouterListsQueriesOfErasedOrg` |

Of the other suspicions, the second is still only argued. The third is real, and `docs/guarantees.md` lists it as not survived. For the
fourth, the store never ingests or excises files, which would bypass the order of the memtables; Pebble's source was not read again.

## Values that were assumed never to repeat

The second review found the first and third rows by reading. A read over several partitions is safe if the user's memberships or the documents
did not change during it, and it decided both by comparing two values. Each row needs an administrator's action and several other writes within one
read, so the tests script the order. All four failed before their fixes.

| Interleaving | Effect | Fix | Test |
| --- | --- | --- | --- |
| A register goes from version 8 to a stuck version and is repaired to version 8 with another value, while the user's memberships change. | Search took the version that it saw twice to have held in between, and showed content written after a revocation. | A hit carries the log timestamp of its document's last write. | `TestOldMembershipsNeverMeetRepairedContent` |
| The same, during `GET ?user=` or `explain`. | The same. | The same timestamp, in the reply that holds the document. That also saves two of four calls in each retry. | The same test |
| A user without memberships joins a denied group, a document that denies it is written and scored, and the organization is erased. | The membership timestamp returned to 0, so the re-check saw no change. | An erasure counts as a membership write of `everyone`, also in a loaded catalog. | `TestMembershipTimestampNeverFalls` |
| The same with `reset_member` in place of the erasure, and a re-check on a replica that has loaded its catalog since. | The reset deletes the register, so that replica had the earlier timestamp. | Loading also reads the reset counts. | The same test |

The catalog keeps the write timestamp in place of the ACL version, as an offset from the text timestamp. That is one byte as before, and up to
about seven for a document whose ACL or attributes changed after its text. Reading the erasures in the replica was rejected: they are guarded by the
apply lock, which every query of a user without memberships would then wait for.

| Also read | Why it holds |
| --- | --- |
| Result cache | Its key has the organization's revision, a log timestamp that resets and erasures raise, and the number of the loaded catalog. |
| Cursors | They hold no version and no permission. |
| Feed | It is ordered by log timestamps, and a reset count precedes each lowered version. |
| Completeness by ACL revision | It compares log timestamps. A loaded catalog can have a lower revision, which only forces another round. |
| An ACL reset returns a document's write timestamp to that of its content | Nobody can read it in that state, and its next ACL has a new timestamp. |

## A third review: the libraries' source

A model that had written none of the code read `changelog`, `wal`, `store`, `textfile`, `transport` and `dispatch` in full, except
`admission.go`, `fork.go` and `mark.go` of `changelog`, beside the parts of the libraries' source below. It found no loss of data.

| Library | Read | Why the code's use holds |
| --- | --- | --- |
| etcd-io/raft 3.7.0 | `raft.go`, `rawnode.go`, `log.go`, `log_unstable.go` and `read_only.go`, nearly in full | With asynchronous writes, responses wait for all earlier appends, and only durable entries are applied. Entries and the commit index are one atomic append, so a restarted follower knows every membership change but the last to be committed. A snapshot counts as applied once its file is durable, and later entries queue behind its restore. `pendingReadIndexMessages` outlive a term, but are then answered with a new commit index and a new round. |
| Pebble 2.1.7 | `applyInternal`, `commitWrite`, `makeRoomForWrite`, the write stall, `AsyncFlush`, `flush1` and `Close` | A flush takes a prefix of one queue, which holds memtables and large batches in commit order, and `DisableWAL` changes only log numbers. A large batch loses its data at commit, and nothing reads a batch afterwards. |
| gRPC 1.86.0 | Windows, keepalives, `TCP_USER_TIMEOUT`, status trailers and header limits in `internal/cluster/transport` | Fixed windows are intended, and one stalled stream does not stall its connection. The announced limit of 8 KiB on headers is off; long errors, such as the gate's, travel in messages. |

| Mismatch | Effect | Fix | Test |
| --- | --- | --- | --- |
| Only the client can interrupt a server's `Recv`, and the stall timer of a snapshot is the sender's. A leader is paused during a transfer. | The recipient refused the next leader's snapshot until the server's keepalive, after 2 minutes. A group that needed it for a majority took no write. | A later term cancels the transfer. | `TestSnapshotOfPausedLeaderDoesNotBlockItsSuccessor` |
| gRPC drops a status's details if its message is not UTF-8. No request that causes such a message is known. | The error lost its code and passed for `unavailable`. | The message is sanitized. | `TestErrorKeepsItsCodeWithAnyDetail` |
| No test had a large batch, or a crash during a flush that Pebble starts itself. | None: the new test passed at once. | | `TestCrashDuringFlushKeepsPrefixOfLargeAndSmallBatches` |

Not fixed: on a disk with no free byte, a commit, `AsyncFlush` and `Close` can all wait in Pebble without a context, so SIGTERM may not end the
node. SIGKILL is safe. This was read, not reproduced.

## The changes for speed

The same model then read the server's changes as they were committed: the batched search protocol, the stored impacts and MaxScore, the framed
links, the barrier in two messages, failover, merges in workers, the release of mappings, the cache of text locations and the gate's audit.
It also compared the changed fault tests and checker with their predecessors, and found none loosened. It read up to commit 071c85e, but not the changes to
placement, splitting policy, paging, prefetching, `compare` or the workload, nor the segment writer and the raw socket calls.

| Interleaving | Effect | Fix | Test |
| --- | --- | --- | --- |
| The scoring round skips its barrier on a replica that has applied the index of the first round. But a search pins its view after it reads that index. In between, a document drops a group and the user joins it; the scoring round then fails over to a replica that has neither. | A leak: new memberships met an old ACL. It was found by reading, some minutes after the commit. | An answer whose principals are later than its index names no index. | `TestAppliedIndexOfAnswerCoversItsPrincipals` |
| Of five voters, three are lost. The first survivor to recover wins the second's vote before the command reaches the second. | The second had a leader, so it refused `recover` for ever. An existing test failed once on a busy machine. | A refusal asks the other replicas for their membership. | `TestRecoveryEndsOnSurvivorThatFollowsRecoveredLeader` |
