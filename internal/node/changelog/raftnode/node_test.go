package raftnode

import (
	"io"
	"log"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

const (
	localID, secondID, thirdID = 1, 2, 3
	electionTicks              = 10
	initialTerm                = 5
)

var (
	initialMembership = &pb.RaftMembership{Voters: []uint64{localID, secondID, thirdID}}
	initialLastID     = raftgroup.EntryID{Term: initialTerm, Index: 3}
)

type testNode struct {
	Node
	t       *testing.T
	storage *raft.MemoryStorage
}

// newTestNode returns a follower without a leader, whose log ends at initialLastID and is committed through index 1.
func newTestNode(t *testing.T) testNode {
	storage := raft.NewMemoryStorage()
	require.NoError(t, storage.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(uint64(1)), Term: new(uint64(1)), ConfState: raftgroup.ConvertToConfState(initialMembership),
	}}))
	require.NoError(t, storage.Append([]*raftpb.Entry{newEntry(initialTerm, 2), newEntry(initialTerm, 3)}))
	require.NoError(t, storage.SetHardState(&raftpb.HardState{Term: new(uint64(initialTerm)), Commit: new(uint64(1))}))
	node, err := NewNode(&raft.Config{
		ID: localID, Storage: storage, Applied: 1, Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
		ElectionTick: electionTicks, HeartbeatTick: 1, MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 16,
		AsyncStorageWrites: true, PreVote: true, CheckQuorum: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
	})
	require.NoError(t, err)
	return testNode{node, t, storage}
}

func newEntry(term, index uint64) *raftpb.Entry { return &raftpb.Entry{Term: &term, Index: &index} }

// processReady stores Raft's output, and returns the messages that peers would get.
func (n testNode) processReady() (sentMessages []*raftpb.Message) {
	for n.HasReady() {
		for messages := n.Ready().Messages; len(messages) > 0; messages = messages[1:] {
			switch message := messages[0]; {
			case raft.IsLocalMsgTarget(message.GetTo()):
				if message.GetType() == raftpb.MsgStorageAppend {
					require.NoError(n.t, n.storage.Append(message.GetEntries()))
				}
				messages = append(messages, message.GetResponses()...)
			case message.GetTo() == localID:
				n.StepMessage(message)
			case !IsResponseToForgedMessage(message):
				sentMessages = append(sentMessages, message)
			}
		}
	}
	return sentMessages
}

func (n testNode) receiveMessage(messageType raftpb.MessageType, sender raftgroup.MemberID, term uint64) []*raftpb.Message {
	n.StepMessage(newMessage(messageType, sender, localID, term))
	return n.processReady()
}

func newFollower(t *testing.T) testNode {
	n := newTestNode(t)
	require.Len(t, n.receiveMessage(raftpb.MsgHeartbeat, secondID, initialTerm), 1, "a peer's heartbeat gets its response")
	return n
}

func newCandidate(t *testing.T) testNode {
	n := newTestNode(t)
	require.NoError(t, n.Campaign())
	n.processReady()
	n.receiveMessage(raftpb.MsgPreVoteResp, secondID, initialTerm+1)
	require.Equal(t, raft.StateCandidate, n.getState().Role)
	return n
}

func newLeader(t *testing.T) testNode {
	n := newCandidate(t)
	n.receiveMessage(raftpb.MsgVoteResp, secondID, initialTerm+1)
	require.Equal(t, leaderState, n.getState())
	return n
}

type nodeState struct {
	Role                                       raft.StateType
	Leader, Term, Vote, CommitIndex, LastIndex uint64
}

var leaderState = nodeState{Role: raft.StateLeader, Leader: localID, Term: initialTerm + 1, Vote: localID, CommitIndex: 1, LastIndex: 4}

func (n testNode) getState() nodeState {
	status := n.BasicStatus()
	lastIndex, err := n.storage.LastIndex()
	require.NoError(n.t, err)
	return nodeState{status.RaftState, status.Lead, status.GetTerm(), status.GetVote(), status.GetCommit(), lastIndex}
}

func TestForgedMessageChangesOnlyTheLocalState(t *testing.T) {
	for name, testCase := range map[string]struct {
		newNode      func(*testing.T) testNode
		runOperation func(Node)
		expected     nodeState
	}{
		"CommitThrough keeps the leader": {
			newFollower, func(n Node) { n.CommitThrough(secondID, initialTerm, 2) }, nodeState{Leader: secondID, Term: initialTerm, CommitIndex: 2, LastIndex: 3},
		},
		"CommitThrough needs no leader": {
			newTestNode, func(n Node) { n.CommitThrough(0, initialTerm, 3) }, nodeState{Term: initialTerm, CommitIndex: 3, LastIndex: 3},
		},
		"CommitThrough ignores an earlier term": {
			newTestNode, func(n Node) { n.CommitThrough(0, initialTerm-1, 3) }, nodeState{Term: initialTerm, CommitIndex: 1, LastIndex: 3},
		},
		"AdoptTerm forgets the leader": {
			newFollower, func(n Node) { n.AdoptTerm(9) }, nodeState{Term: 9, CommitIndex: 1, LastIndex: 3},
		},
		"AbandonCandidacy keeps the term and the vote": {
			newCandidate, Node.AbandonCandidacy, nodeState{Term: initialTerm + 1, Vote: localID, CommitIndex: 1, LastIndex: 3},
		},
		"AbandonCandidacy ignores a follower": {
			newFollower, Node.AbandonCandidacy, nodeState{Leader: secondID, Term: initialTerm, CommitIndex: 1, LastIndex: 3},
		},
		"AdoptTermAsVoted overrides the leader's lease": {
			newFollower, func(n Node) { n.AdoptTermAsVoted(9, initialLastID) }, nodeState{Term: 9, Vote: localID, CommitIndex: 1, LastIndex: 3},
		},
		"StepDown leaves the next vote free": {
			newLeader, func(n Node) { n.StepDown(secondID, initialTerm+1) }, nodeState{Term: initialTerm + 2, CommitIndex: 1, LastIndex: 4},
		},
		"AppendWithoutLeader adopts the last entry's term": {
			newTestNode, func(n Node) {
				n.AppendWithoutLeader(initialTerm, initialLastID, []*raftpb.Entry{newEntry(initialTerm, 4), newEntry(8, 5)})
			}, nodeState{Term: 8, CommitIndex: 1, LastIndex: 5},
		},
		"AppendWithoutLeader takes entries of an earlier term": {
			newTestNode, func(n Node) {
				n.AdoptTerm(9)
				n.AppendWithoutLeader(9, initialLastID, []*raftpb.Entry{newEntry(initialTerm, 4)})
			}, nodeState{Term: 9, CommitIndex: 1, LastIndex: 4},
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := testCase.newNode(t)
			testCase.runOperation(n.Node)
			require.Empty(t, n.processReady())
			require.Equal(t, testCase.expected, n.getState())
		})
	}
}

func TestAbandonedCandidacyCountsNoVote(t *testing.T) {
	n := newCandidate(t)
	n.AbandonCandidacy()
	n.receiveMessage(raftpb.MsgVoteResp, secondID, initialTerm+1)
	require.Equal(t, raft.StateFollower, n.getState().Role)
}

func TestTermAdoptedAsVotedRefusesEveryCandidate(t *testing.T) {
	n := newTestNode(t)
	n.AdoptTermAsVoted(9, initialLastID)
	request := newMessage(raftpb.MsgVote, secondID, localID, 9)
	request.LogTerm, request.Index = new(uint64(8)), new(uint64(100))
	n.StepMessage(request)
	responses := n.processReady()
	require.Len(t, responses, 1)
	require.True(t, responses[0].GetReject())
}

func TestMarkActivePassesOneQuorumCheckAndCommitsNothing(t *testing.T) {
	n := newLeader(t)
	runQuorumCheck := func() {
		for range electionTicks {
			n.Tick()
			n.processReady()
		}
	}
	n.MarkActive(secondID)
	runQuorumCheck()
	require.Equal(t, leaderState, n.getState())
	require.Zero(t, n.Status().Progress[secondID].Match)
	runQuorumCheck()
	require.Equal(t, raft.StateFollower, n.getState().Role)
}

func TestProposeEntriesExtendsTheLog(t *testing.T) {
	n, expected := newLeader(t), leaderState
	require.NoError(t, n.ProposeEntries(make([][]byte, 7)))
	n.processReady()
	expected.LastIndex += 7
	require.Equal(t, expected, n.getState())
}

func TestSwitchMembershipRunsAheadOfTheLog(t *testing.T) {
	n, next := newTestNode(t), &pb.RaftMembership{Index: 100, Voters: []uint64{localID, 4, 5}, Learners: []uint64{thirdID}}
	n.SwitchMembership(initialMembership, next)
	require.NoError(t, n.Campaign())
	var recipients []uint64
	for _, request := range n.processReady() {
		recipients = append(recipients, request.GetTo())
	}
	require.ElementsMatch(t, []uint64{4, 5}, recipients)
	require.Equal(t, nodeState{Role: raft.StatePreCandidate, Term: initialTerm, CommitIndex: 1, LastIndex: 3}, n.getState())
}

func TestCampaignRequestSkipsThePreVote(t *testing.T) {
	n := newFollower(t)
	n.StepMessage(Node{id: secondID}.NewCampaignRequest(localID, initialTerm))
	requests := n.processReady()
	require.Len(t, requests, 2)
	require.Equal(t, raftpb.MsgVote, requests[0].GetType())
	require.Equal(t, transferContext, string(requests[0].GetContext()))
}

func TestPreVoteRequestChangesNoState(t *testing.T) {
	for _, newNode := range []func(*testing.T) testNode{newTestNode, newFollower} {
		n := newNode(t)
		expected := n.getState()
		n.StepMessage(Node{id: thirdID}.NewPreVoteRequest(localID, initialTerm))
		n.processReady()
		// A peer may grant or refuse this node's own request.
		n.receiveMessage(raftpb.MsgPreVoteResp, thirdID, initialTerm+1)
		require.Equal(t, expected, n.getState())
	}
}
