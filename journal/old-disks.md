# Old disks

## Problem

A and B acknowledge a revocation while C is cut off. A dies, and B returns with an earlier copy of its disk. B and C are a
majority, so plain Raft elects one of them and erases the revocation. Nothing on B's disk shows that it is old.
`TestOldDiskServesNothingUntilLastVoterReturns` is this case, and fails when the check below is removed.

## Detecting it

After each fsync, and before any acknowledgement, the node writes its log position to a mark in volatile memory. A restart that
finds this position in the log is proven, and needs no peer. Otherwise, one atomic append marks every replica unproven.

| Form of the mark | Outcome |
| --- | --- |
| A counter, proven if the disk's is at least as high | Rejected. An old disk that is written further overtakes it, and so does a second copy once the mark has moved to the first. |
| Segment, random salt and length | Chosen. Every start begins a new segment, so copies that diverged share no later position. |
| Either, in a durable directory | Rejected. It needs a second fsync, and a restored machine image restores it too. |

The mark also covers damage to the last synced batch, which looks like a torn write.

## Proving a replica

1. The replica takes no part in Raft, and asks all other voters for their term, last entry and committed membership. It adopts
   any newer membership, and then asks those voters too. Unproven replicas answer, so a full power cut recovers by itself.
2. It moves to one term above the highest, and spends that term's vote on itself. It follows a leader again, but does not
   campaign, and ignores candidates whose log is behind the greatest one reported.
3. Once its own log has reached that one, it is proven. Reads still pass the barrier.

Every entry that it had acknowledged came from a leader, which has answered. Every vote that it had cast was for a candidate
whose term was durable first, and which has answered too. A majority of answers is not enough: the only other holder of an
entry may be the voter that is missing.

The greatest log may end in entries that a later crash loses. So the replica keeps asking, and lowers its requirement to any
later complete set of answers. Otherwise two such replicas could wait forever.

## The leader's Match

A leader never lowers its record of a follower's log within a term. Its next heartbeat then panics a follower whose log is
shorter. Worse, it commits the wrong entries if the old disk has a different tail of the same length.

| Option | Outcome |
| --- | --- |
| Adopt the highest term as it is | Tried: the follower never caught up in the 60 s of `TestOldDiskRejoinsLeaderThatRemembersItsLog`. |
| Replace the replica | Not built. Every reboot would copy all of a node's data. |
| Adopt the next term, so the leader steps down | Longest pause in writes: 45, 46 and 48 ms. |
| The same, and the deposed leader campaigns at once | Chosen. Longest pause: 4, 7 and 8 ms. |

The pauses are from `BenchmarkFollowerReboot`, five reboots a run, the two versions alternating, on a shared 32-core machine at
a load average of about 33. The third row was expected to cost an election timeout, 0.8 s or more. The probable reason that it
did not is that the runs were shorter than the 0.8 s after a start in which the first voter campaigns at every tick. With five
voters, the other followers still honor the old leader's lease, so an election timeout is expected; this was not measured.

## Operator recovery

If a voter is gone for good, the status names it, and `Host.RecoverGroups` goes on without it.

| Surviving voters | Action | What may be lost |
| --- | --- | --- |
| A majority | Unproven replicas stop waiting for the lost nodes | Nothing, unless a surviving disk really is old |
| A minority | The survivors become the group, and compare logs as above. Learners are excluded, since they may be ahead. Refused while the group has a leader. | Entries that only the lost nodes held |
| None | None | The group |

The cost of safety is availability: a reboot while another voter is down leaves a group of three without a majority until that
voter returns or the operator acts.

## A disk that is older than its replica

Two chaos runs restored a disk from before a replica had been moved to it, and then rebooted every node. The other voters were
unproven, and waited for ever for a member that the old disk had never had. No answer was wrong, but the partitions stayed down.

A node without a replica now answers a proof with an empty state. Either its disk is old, and it answers as any old disk does, or its
member has done nothing yet. The first fix left tombstones out, and a third run failed on a replica that had moved away and back. A
tombstone is safe too, because the asker first adopts its membership, which drops every member that the disk once had.

A fourth run failed on a disk that was copied while its replica was being created. Such a tombstone has no membership, so it answers
only for its own member, which can be a voter only if the disk is old. It must not answer for an earlier member on the node: that one
may have held acknowledged entries and been removed in good order, and then an old disk and a stale voter could form the old majority.

A review then found the case after those: the leader has created a replacement on the old disk's node, and a node reboots before the
forgotten voter is removed. The replacement spoke only for itself, and waited for that voter too. One rule now covers all five cases. A node's
reply stands for every voter on that node, with an empty log for all but its own member. A new member keeps the membership of the tombstone
that it replaces until it has its own, so every reply still drops the members that were removed in good order.

## Copies of a node

The mark was assumed to be the newest or absent. But it belongs to one machine. After a directory had run on a second machine, the first
machine's mark still vouched for the first machine's disk, and a revoked user read a document 321 ms after that disk's restart. A paused
process that resumes after its clone has run passes no check at all. The evidence is on the other voters, so they must do the refusing.

| Option | Outcome |
| --- | --- |
| A boot ID or host name in the mark | Rejected. The first machine has not rebooted, and its disk names it. |
| A proof at every start | Rejected. A restart while another voter is down would stop the partition, and a resumed process does not start. |
| An incarnation for each replica | Rejected on paper. A node that has not applied a split yet has no replica in which to store the child's, and the state is part of every append. |
| An incarnation for each node, in the first message of each connection | Chosen. It adds no byte to a message or an append. |

A start that the mark does not vouch for takes the next counter with 32 random bits, and makes every replica unproven in the same append. A voter
syncs that value before it answers. So a replica that is proven under an incarnation has fenced all earlier ones at every voter. Refusing is always
safe, because a refused copy only has to prove itself again. Two copies of one disk draw the same counter; whichever a voter sees first wins there.

Writing the argument down found four holes in the first design:

- A copy taken on the second machine has the newest incarnation and contains the first machine's position. So the mark names its incarnation.
- A voter that joins later has never heard from the new copy. So memberships carry their members' incarnations, and a proof also waits for
  voters whose promotion is only proposed.
- A voter with an old disk forgets incarnations. The replies to its own proof bring them back.
- A message that passed the check before the reply could reach Raft after it. So the check is repeated under the group's mutex.

A fenced host stops and is opened again, which is much simpler than changing the incarnation under queued votes and acknowledgements. Two running copies
would then fence each other for ever, so the fenced one first asks the other's address, and takes a new identity if a later copy answers.
A second reading found two more holes. That later copy can be a backup which still waits for a voter, so the original keeps its data until the copy is proven. And a clone
on the same machine passed the original's mark and needed no proof, so the mark is locked.

## Disks that are known to be old

Two nodes whose marks were ahead of their disks proved each other with a lagging third, although both had logged the evidence. A replica now stores
that it is *stale*, and says so in its replies; a node that lacks a voter counts as stale too. A proof does not end while the stale voters are a majority.
This also refuses two old disks beside a current third, which used to heal: that the third is current cannot be known.

## A failed sync

Linux reports a writeback error once and leaves the pages clean, so the sync in `Open` wrote nothing, and the recovered batch was acknowledged from
the page cache. `Open` now writes everything after the last known successful sync again. Dropping the pages with `FADV_DONTNEED` was the
alternative, but it is only advice. The kernel's half is modeled in `TestOpenRewritesBatchWhoseSyncFailed`, not reproduced.

## Fewer recoveries

Two cases needed an operator although nothing was lost: a reboot while a voter is dead, and a corrupt log found after a reboot of all nodes.

| Option | Outcome |
| --- | --- |
| Stop waiting for a voter that is known to be gone | Rejected. With one lost and one silently old disk, a refusal would become a lost write. |
| Trust a third voter that has led without interruption | Rejected. The other two can have elected a leader without it. |
| Leave the mark with another voter at a planned stop | Chosen. A crash leaves nothing, so it still waits. |
| Answer proofs from what is readable of the corrupt log | Chosen. It is the answer that the voter would have given, so the proof is as strong as before. |

**Shutdown tokens.** The last record of a replica names a token, which one other voter holds in memory. No start of that disk takes part in Raft before the holder has
answered, and the holder accepts one incarnation only. So nothing was acknowledged between the token and its redemption. A start with a valid mark must redeem it
too, or a later rollback to that disk could. That makes a plain restart depend on the holder, so a token is written only while some voter is unreachable.

**Salvaged logs.** An append is entries and then a state, so the loss of any single record hides no log's end. A wider gap, or a damaged tail, invalidates every group that has
no later state. The salvaged voter supplies no entries: if its log is the longest, the write may have been acknowledged with an old disk, and `recover` is still needed.
A tail that holds a part of one record [later became an exception](bugs/k9_corrupt_log_and_reboot.md).

**The longest log is corrupt.** A leader logged one unacknowledged entry, an earlier entry was damaged, and all nodes rebooted. The two intact voters waited for `recover`.

| Option | Outcome |
| --- | --- |
| Fetch the damaged entry from a peer, and repair the log in place | Rejected on paper. A record has one checksum, so its index and term cannot be trusted without a new format. Raft would also need a log with holes. |
| Send the intact end to the peers that have the damaged entry | Chosen. The result is the same complete log, on a disk that is not known to be bad. |

A voter appends only entries that directly extend its log, and acknowledges none, so its log stays a prefix of some leader's. Across a damaged record, two entries are linked only if their terms are equal, since the
record may have replaced the first. Three rows of `TestSalvagedLogAnswersProofUnlessAWriteMayBeLost` with a second, old disk changed from a refusal to service with the acknowledged write.
