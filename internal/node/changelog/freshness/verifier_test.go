package freshness

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

const testNonce = 99

type replies = map[raftgroup.NodeID]*pb.RaftStateReply

func getMember(nodeID raftgroup.NodeID) uint64 { return uint64(raftgroup.NewMemberID(nodeID, 0)) }

// newStatus describes the voter on node 1, of those on the nodes 1, 2 and 3.
func newStatus() Status {
	membership := &pb.RaftMembership{Voters: []uint64{getMember(1), getMember(2), getMember(3)}}
	return Status{State: &pb.RaftReplicaState{MemberId: getMember(1), Term: 4, Membership: membership}, LastID: raftgroup.EntryID{Term: 4, Index: 10}}
}

func recordReplies(verifier *Verifier, status Status, byNode replies) {
	for nodeID, reply := range byNode {
		reply = reply.CloneVT()
		reply.Nonce = cmp.Or(reply.Nonce, testNonce)
		verifier.RecordReply(status, raftgroup.MemberID(getMember(nodeID)), reply)
	}
}

func TestFirstPhaseEndsOnlyIfNoAcknowledgedEntryCanBeLost(t *testing.T) {
	current := &pb.RaftStateReply{Term: 7, LastTerm: 4, LastIndex: 12}
	stale := &pb.RaftStateReply{Term: 7, IsStale: true}
	recovered := &pb.RaftStateReply{Term: 7, IsStale: true, Membership: &pb.RaftMembership{Recovery: &pb.RaftRecovery{Number: 5}}}
	markCommit := func(index uint64) func(*pb.RaftReplicaState) {
		return func(state *pb.RaftReplicaState) { state.MarkedCommit = &pb.RaftCommittedEntry{Term: 4, Index: index} }
	}
	for name, test := range map[string]struct {
		replies                   replies
		changeState               func(*pb.RaftReplicaState)
		recoveryNumber            uint64
		awaited                   []raftgroup.NodeID
		hasStaleMajority, isEnded bool
	}{
		"all replies":                 {replies: replies{2: current, 3: current}, isEnded: true},
		"a majority of the replies":   {replies: replies{2: current}, awaited: []raftgroup.NodeID{3}},
		"a reply to an earlier proof": {replies: replies{2: current, 3: {Nonce: 1}}, awaited: []raftgroup.NodeID{3}},
		"a proposed voter":            {replies: replies{2: current, 3: {ProposedVoters: []uint64{getMember(4)}}}, awaited: []raftgroup.NodeID{4}},
		"one stale disk":              {replies: replies{2: current, 3: stale}, isEnded: true},
		"two stale disks":             {replies: replies{2: current, 3: stale}, changeState: func(state *pb.RaftReplicaState) { state.Stale = true }, hasStaleMajority: true},
		"a commit that a voter has":   {replies: replies{2: current, 3: stale}, changeState: markCommit(12), isEnded: true},
		"a commit that no voter has":  {replies: replies{2: current, 3: current}, changeState: markCommit(13), hasStaleMajority: true},
		"a recovery":                  {replies: replies{2: recovered, 3: recovered}, recoveryNumber: 5, isEnded: true},
		"a voter before the recovery": {replies: replies{2: recovered, 3: current}, recoveryNumber: 5, awaited: []raftgroup.NodeID{3}},
		"a silent holder of the token": {
			replies: replies{2: current, 3: current}, changeState: func(state *pb.RaftReplicaState) { state.ShutdownToken = &pb.RaftShutdownToken{HolderNodeId: 4} },
		},
	} {
		verifier, status := NewVerifier(testNonce, test.recoveryNumber), newStatus()
		if test.changeState != nil {
			test.changeState(status.State)
		}
		recordReplies(verifier, status, test.replies)
		highestTerm, isEnded := verifier.EvaluateReplies(status)
		require.Equal(t, test.isEnded, isEnded, name)
		require.Equal(t, test.isEnded, highestTerm == current.Term, name)
		require.Equal(t, test.awaited, raftgroup.CollectNodeIDs(verifier.ListAwaitedVoters(status)), name)
		require.Equal(t, test.hasStaleMajority, verifier.HasStaleMajority(status), name)
	}
}

func TestLaterRepliesOnlyLowerRequiredLog(t *testing.T) {
	verifier, status := NewVerifier(testNonce, 0), newStatus()
	require.False(t, verifier.IsLogSufficient(raftgroup.EntryID{Term: 9, Index: 99}))
	for _, step := range []struct{ reportedIndex, requiredIndex uint64 }{{20, 20}, {30, 20}, {15, 15}} {
		recordReplies(verifier, status, replies{2: {LastTerm: 4, LastIndex: step.reportedIndex}, 3: {}})
		verifier.EvaluateReplies(status)
		require.False(t, verifier.IsLogSufficient(raftgroup.EntryID{Term: 4, Index: step.requiredIndex - 1}), "%+v", step)
		require.True(t, verifier.IsLogSufficient(raftgroup.EntryID{Term: 4, Index: step.requiredIndex}), "%+v", step)
	}
}

func TestTokenIsRedeemedByOneSuccessorOnly(t *testing.T) {
	owner, tokens := Incarnation(0).GetSuccessor(1), NewHeldTokens()
	token := &pb.RaftShutdownToken{Incarnation: uint64(owner), Segment: 3}
	for i, step := range []struct {
		redeemer Incarnation
		expected bool
	}{{owner.GetSuccessor(1).GetSuccessor(1), false}, {owner.GetSuccessor(1), true}, {owner.GetSuccessor(1), true}, {owner.GetSuccessor(2), false}, {owner, false}} {
		tokens.StoreToken(1, token)
		require.Equal(t, step.expected, tokens.RedeemToken(&pb.RaftIncarnation{NodeId: 1, Value: uint64(step.redeemer)}, token), "step %d", i)
	}
}

func TestLogIsCurrentOnlyIfMarkOfItsIncarnationVouchesForIt(t *testing.T) {
	const earlier, own, later = Incarnation(1 << 32), Incarnation(2 << 32), Incarnation(3 << 32)
	for name, test := range map[string]struct {
		evidence Evidence
		expected LogFreshness
	}{
		"a restart":                    {Evidence{Own: own, Marked: own, HasMark: true, HasMarkedPosition: true}, LogCurrent},
		"a reboot":                     {Evidence{Own: own}, LogUnverified},
		"a return to a former machine": {Evidence{Own: own, Marked: earlier, HasMark: true, HasMarkedPosition: true}, LogUnverified},
		"a log before the mark":        {Evidence{Own: own, Marked: own, HasMark: true}, LogStale},
		"a mark of a later copy":       {Evidence{Own: own, Marked: later, HasMark: true, HasMarkedPosition: true}, LogStale},
		"a report of a later copy":     {Evidence{Own: own, Reported: later}, LogStale},
	} {
		actual, _ := test.evidence.ClassifyLog()
		require.Equal(t, test.expected, actual, name)
	}
}
