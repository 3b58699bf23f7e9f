# Quorums in a membership that is ahead of the log

## Problem

A follower adopts any committed membership that a peer names, so that it can ask the right voters for a proof, and learn of its removal. Two reads returned a revoked document
that way: [one](bugs/promoted_replica_returns_revoked_document.md) counted earlier replies in the new membership, and [one](bugs/removed_replica_returns_revoked_document.md) counted in
a membership before its applied index. [The barrier's model](majority-reads.md#the-model) takes all replies at one instant, so it had missed both.

## Options

| Option | Verdict |
| --- | --- |
| Adopt only applied memberships | Rejected on paper: an old disk could not find the voters that its proof needs. |
| Pass no round while the membership is ahead of the applied index | It closes only the first read, and blocks all reads after a `recover` that has lost the entry. |
| **Count an answer only in a membership that preceded the question, or that is applied** | Chosen, as three rules. |

1. A round counts replies in the membership that the reader had at its start, or in one that it has applied.
2. A removed replica still adopts each applied membership that contains it.
3. A candidate that adopts a membership becomes a follower.

No real process has shown the need for the third. `TestCandidateCountsNoEarlierVoteInAdoptedMembership` and the model do.

## The model

`TestAdoptedMembershipsAreSafeUnlessARuleIsOmitted` has explicit logs, and each reply or vote is a step of its own. It follows a Python model that a model-run tester wrote.
A follower may adopt any committed membership at any step. It has no restarts, old disks, snapshots or recoveries, and no scenario has both reads and elections.

| Scenario | States | Result |
| --- | --- | --- |
| One move with writes | 1,615,678 | Safe |
| The same with a reader (run once, 22 s, not kept) | 4,228,038 | Safe |
| Two moves | 1,800,516 | Safe |
| One move with delayed votes | 149,349 | Safe |
| Without rule 1 | 78,772 | A stale read in 12 steps |
| Without rule 2 | 96,539 and 117,631 | A stale read in 12 steps, and two leaders in 15 |
| Without rule 3 | 120,263 | Two leaders in 16 steps |

The rules change no message and no stored format, so each upgraded replica has them at once.
