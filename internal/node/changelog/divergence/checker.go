// Package divergence tests two assumptions of Raft: that the replicas of a group commit one log (History), and that
// applying it gives equal states (Checker). It does no I/O, and has no locks.
package divergence

import (
	"maps"
	"slices"

	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
	"github.com/genswitch/genswitch/internal/node/changelog/timing"
)

// Status describes the local replica.
type Status struct {
	MemberID   raftgroup.MemberID
	Membership *pb.RaftMembership
	Tick       int64
	// IsDiverged is that of the last Verdict, which the caller stores durably.
	IsDiverged bool
}

// Verdict is the result of the comparisons with all voters.
type Verdict struct {
	// IsDiverged means that a voter has differed, and no quorum has equaled the replica since. It must serve no read,
	// proposal or snapshot, but still replicates, so that a third voter can catch up and decide.
	IsDiverged bool
	// IsOutvoted means that a quorum differs from the replica, which must take no part in Raft.
	IsOutvoted bool
}

// Checker compares the digests of one replica with those that its peers attach to their messages.
// ResetDigests must precede all other calls. journal/divergence.md has the alternatives.
type Checker struct {
	Timing *timing.Timing

	own         digestHistory
	comparisons map[raftgroup.MemberID]*digestComparison
	// hasSeenDifference keeps Evaluate cheap while all replicas are equal.
	hasSeenDifference bool
	// comparedIndex and confirmedIndex are the greatest indexes for which CompareIndex and ConfirmIndex return true.
	comparedIndex, confirmedIndex uint64
	awaited                       awaitedSet
	// requestIndex is the greatest argument of AdmitRequest.
	requestIndex uint64
}

// ResetDigests starts from a state that was opened or restored.
func (c *Checker) ResetDigests(appliedIndex, digest uint64) {
	c.own.firstIndex, c.comparisons = appliedIndex, map[raftgroup.MemberID]*digestComparison{}
	c.own.addDigest(appliedIndex, digest)
}

// RetainMembers forgets the comparisons with the peers that membership lacks.
func (c *Checker) RetainMembers(membership *pb.RaftMembership) {
	maps.DeleteFunc(c.comparisons, func(peer raftgroup.MemberID, _ *digestComparison) bool {
		return !raftgroup.ContainsMember(membership, peer)
	})
	c.RetainAwaitedMembers(raftgroup.ListMembers(membership))
}

func (c *Checker) getComparison(peer raftgroup.MemberID) *digestComparison {
	comparison := c.comparisons[peer]
	if comparison == nil {
		comparison = &digestComparison{}
		c.comparisons[peer] = comparison
	}
	return comparison
}

// AddDigests records the digests of the next entryCount applied entries. It returns the peers that wait for a reply.
func (c *Checker) AddDigests(entryCount int, getDigest func(offset int) uint64) (recipients []raftgroup.MemberID) {
	for peer, comparison := range c.comparisons {
		if comparison.requestedIndex > c.own.lastIndex {
			recipients = append(recipients, peer)
		}
	}
	for offset := range entryCount {
		c.own.addDigest(c.own.lastIndex+1, getDigest(offset))
		if addedCount := offset + 1; addedCount < entryCount && addedCount%retainedDigestCount != 0 {
			continue
		}
		for _, comparison := range c.comparisons {
			c.comparePending(comparison)
		}
	}
	return recipients
}

// ReceiveDigest compares remote now, or once its index is applied. It retains remote.
func (c *Checker) ReceiveDigest(sender raftgroup.MemberID, remote *pb.RaftDigest) (isReplyDue bool) {
	comparison := c.getComparison(sender)
	comparison.last, comparison.requestedIndex = remote, max(comparison.requestedIndex, remote.RequestedIndex)
	comparison.recordResult(&c.own, remote.ComparedIndex, remote.IsDifferent)
	comparison.addPending(remote)
	c.comparePending(comparison)
	return remote.RequestedIndex != 0 && remote.RequestedIndex <= c.own.lastIndex
}

func (c *Checker) comparePending(comparison *digestComparison) {
	comparison.comparePending(&c.own)
	c.hasSeenDifference = c.hasSeenDifference || comparison.isDifferent
}

// DescribeDigest returns the attachment of a message to recipient. requestedIndex is as in pb.RaftDigest.
func (c *Checker) DescribeDigest(recipient raftgroup.MemberID, requestedIndex uint64) *pb.RaftDigest {
	comparison := c.getComparison(recipient)
	digest, _ := c.own.findDigest(c.own.lastIndex)
	return &pb.RaftDigest{
		AppliedIndex: c.own.lastIndex, Digest: digest, ConfirmedIndex: c.confirmedIndex,
		ComparedIndex: comparison.index, IsDifferent: comparison.isDifferent, RequestedIndex: requestedIndex, AwaitedMembers: c.awaited.members,
	}
}

// AdmitRequest reports whether to ask voters for their digests at index: it is not compared yet, and no earlier request covers it.
func (c *Checker) AdmitRequest(index uint64) bool {
	isNew := index > max(c.requestIndex, c.comparedIndex)
	c.requestIndex = max(c.requestIndex, index)
	return isNew
}

// Evaluate returns the verdict of the comparisons so far.
func (c *Checker) Evaluate(status Status) Verdict {
	if !c.hasSeenDifference && !status.IsDiverged {
		return Verdict{}
	}
	differenceIndex := uint64(0)
	for _, voter := range status.Membership.GetVoters() {
		if comparison := c.getComparison(raftgroup.MemberID(voter)); comparison.isDifferent {
			differenceIndex = max(differenceIndex, comparison.index)
		}
	}
	return Verdict{
		IsDiverged: (differenceIndex > 0 || status.IsDiverged) && !c.hasEqualQuorum(status, differenceIndex),
		IsOutvoted: raftgroup.HasMajority(status.Membership, func(voter uint64) bool { return c.getComparison(raftgroup.MemberID(voter)).isDifferent }),
	}
}

func (c *Checker) hasEqualQuorum(status Status, index uint64) bool {
	return raftgroup.HasMajority(status.Membership, func(voter uint64) bool { return c.HasApplied(status, voter, index) })
}

// CompareIndex reports whether a quorum has applied index with the digest of this replica, which must have applied it.
func (c *Checker) CompareIndex(status Status, index uint64) bool {
	if index > c.comparedIndex && c.hasEqualQuorum(status, index) {
		c.comparedIndex = index
	}
	return index <= c.comparedIndex
}

// ConfirmIndex is CompareIndex that counts only the voters whose awaited members have applied index with that digest too.
// No acknowledgement or answer may reflect the entry before that, however long it takes.
func (c *Checker) ConfirmIndex(status Status, index uint64) bool {
	isMissing := func(member uint64) bool {
		return !c.HasApplied(status, member, index) && !fault.IsInjected(fault.IgnoreAwaitedMembers)
	}
	isCounted := func(voter uint64) bool {
		if raftgroup.MemberID(voter) == status.MemberID {
			return !slices.ContainsFunc(c.awaited.members, isMissing)
		}
		last := c.getComparison(raftgroup.MemberID(voter)).last
		return c.HasApplied(status, voter, index) && last.GetAppliedIndex() >= index && !slices.ContainsFunc(last.AwaitedMembers, isMissing)
	}
	if index > c.confirmedIndex && raftgroup.HasMajority(status.Membership, isCounted) {
		c.comparedIndex, c.confirmedIndex = max(c.comparedIndex, index), index
	}
	return index <= c.confirmedIndex
}

// HasApplied reports whether member is known to have applied index with the digest of this replica, which must have applied it.
func (c *Checker) HasApplied(status Status, member, index uint64) bool {
	return raftgroup.MemberID(member) == status.MemberID || c.getComparison(raftgroup.MemberID(member)).isEqualThrough(index)
}

// AdoptConfirmations takes the word of each equal voter, usually the leader, which spares the requests to all other members.
// It returns the greatest indexes for which CompareIndex and ConfirmIndex return true.
func (c *Checker) AdoptConfirmations(status Status) (comparedIndex, confirmedIndex uint64) {
	for _, voter := range status.Membership.GetVoters() {
		if comparison := c.comparisons[raftgroup.MemberID(voter)]; comparison != nil && !comparison.isDifferent {
			c.confirmedIndex = max(c.confirmedIndex, min(comparison.index, comparison.last.GetConfirmedIndex()))
		}
	}
	c.comparedIndex = max(c.comparedIndex, c.confirmedIndex)
	return c.comparedIndex, c.confirmedIndex
}

// AllowsSnapshot keeps a snapshot at index from making recipient the equal of a leader that has diverged unnoticed. It
// waits for a third voter, but only for an election timeout: if that voter is down, the group needs the snapshot for a quorum.
func (c *Checker) AllowsSnapshot(status Status, index uint64, recipient raftgroup.MemberID) bool {
	isAwaited := false
	for _, voter := range raftgroup.SubtractMembers(status.Membership.GetVoters(), uint64(status.MemberID), uint64(recipient)) {
		comparison := c.getComparison(raftgroup.MemberID(voter))
		if comparison.isEqualThrough(index) {
			return true
		}
		isAwaited = comparison.awaitIndex(index, status.Tick, c.Timing.ElectionTicks) || isAwaited
	}
	return !isAwaited
}
