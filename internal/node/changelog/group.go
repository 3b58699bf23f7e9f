package changelog

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/backlog"
	"github.com/genswitch/genswitch/internal/node/changelog/divergence"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

// Group is this node's replica of one Raft group.
//
// It has no goroutine of its own. Whoever brings an event calls update, which sends the
// resulting messages and queues the work of the write-ahead log and the apply goroutine. Unexported methods
// require mutex unless they call update.
type Group struct {
	host         *Host
	id           GroupID
	memberID     memberID
	logger       *slog.Logger
	stateMachine StateMachine
	// context is canceled when the replica stops.
	context context.Context
	cancel  context.CancelFunc

	// syncMutex keeps StateMachine.Sync apart from Restore and Destroy.
	syncMutex sync.Mutex
	// applyMutex serializes all other calls to the state machine. appliedIndex changes only with
	// both applyMutex and mutex held.
	applyMutex sync.Mutex

	mutex     sync.Mutex
	isStopped bool
	// isRemoved means that the replica is no member, and stops once it has applied its pending splits.
	isRemoved bool
	node      *raft.RawNode
	// state is durable once pendingWrites is empty, except for its commit index. Its membership is
	// replaced, never modified, and equals the configuration of node.
	state         *pb.RaftReplicaState
	log           groupLog
	pendingWrites []*pendingWrite
	role          raft.StateType
	leader        memberID
	peers         map[memberID]*peerState

	// tick stands still while the replica is quiescent. isScheduled means that the host will offer it
	// the next one.
	tick                     int64
	isQuiescent, isScheduled bool
	// activityTick is when this replica last wrote or was woken.
	activityTick int64
	// leaderContactTick is when this replica last was the leader or heard from one.
	leaderContactTick int64
	// Until earlyCampaignEndTick, the preferred leader does not wait for an election timeout.
	earlyCampaignEndTick int64
	// failoverTick, if not 0, is when this replica campaigns to succeed a stopped leader.
	failoverTick int64
	voteRequests voteRequestSeries
	// isSuspended means that the leader sends this replica no entries.
	isSuspended bool
	// refusedSnapshotIndex is the index of the last snapshot for which the disk had no space.
	refusedSnapshotIndex uint64

	appliedIndex uint64
	applyQueue   []applyTask
	isApplying   bool
	// isApplyPaused is set before a shutdown token is written.
	isApplyPaused bool
	// incomingSnapshot is set from the first byte of a snapshot until the end of its restore.
	incomingSnapshot *incomingSnapshot

	// admissionLocks holds a channel of capacity 1 for each Class. It is immutable.
	admissionLocks [ClassUrgent + 1]chan struct{}

	proposals proposalQueue
	backlog   backlog.Share
	barrier   readBarrier
	placement placementTarget
	transfers transferPacer
	progress  progressMonitor
	digests   digestExchange
	conflicts conflictDetector
	redaction redaction
	// proof is set while state.Unproven or state.ShutdownToken is.
	proof *diskProof
	// recoveryNumber identifies the last recovery that started a proof since the replica was opened.
	recoveryNumber uint64
}

func newGroup(host *Host, id GroupID, state *pb.RaftReplicaState, slots []logSlot, stateMachine StateMachine, appliedIndex uint64) (*Group, error) {
	g := &Group{
		host: host, id: id, memberID: memberID(state.MemberId), stateMachine: stateMachine,
		logger: host.config.Logger.With("group", id),
		state:  state, log: groupLog{wal: host.wal, state: state}, appliedIndex: appliedIndex,
		peers: map[memberID]*peerState{}, earlyCampaignEndTick: electionTicks, isRemoved: state.DetachingRecoveryNumber != 0,
		barrier: readBarrier{nonce: drawNonzeroBits(64)}, backlog: host.backlog.NewShare(),
	}
	for class := range g.admissionLocks {
		g.admissionLocks[class] = make(chan struct{}, 1)
	}
	for i, slot := range slots {
		g.log.putSlot(state.TruncatedIndex+1+uint64(i), slot)
	}
	if state.Unproven || state.ShutdownToken != nil {
		g.proof = newDiskProof()
	}
	g.digests = digestExchange{group: g, checker: divergence.Checker{RetryTicks: retryTicks, SnapshotTimeoutTicks: electionTicks}}
	g.conflicts = conflictDetector{group: g}
	g.digests.machine, _ = stateMachine.(DigestingStateMachine)
	g.digests.loadDigest(appliedIndex)()
	g.log.recordTermJumps(0)
	g.redaction.machine, _ = stateMachine.(RedactableStateMachine)
	var err error
	g.node, err = raft.NewRawNode(&raft.Config{
		ID: state.MemberId, Storage: &g.log, Applied: appliedIndex, Logger: raftLogger{g.logger},
		ElectionTick: electionTicks, HeartbeatTick: heartbeatTicks,
		MaxSizePerMsg: maxAppendBytes, MaxCommittedSizePerReady: maxApplyingBytes,
		MaxInflightMsgs: maxInflightMessages, MaxInflightBytes: maxInflightBytes,
		AsyncStorageWrites: true, PreVote: true, CheckQuorum: true, ReadOnlyOption: raft.ReadOnlySafe,
		DisableProposalForwarding: true, StepDownOnRemoval: true,
	})
	if err != nil {
		return nil, err
	}
	g.context, g.cancel = context.WithCancel(host.context)
	return g, nil
}

// update runs change with mutex held, and then dispatches Raft's output. It returns false, without
// running change, if the replica is stopped.
func (g *Group) update(change func()) (isRunning bool) {
	isRunning = g.updateWithoutFlush(change)
	g.host.messenger.flushMessages()
	return isRunning
}

// updateWithoutFlush is update for a caller that handles a batch of events and then calls flushMessages.
func (g *Group) updateWithoutFlush(change func()) (isRunning bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isStopped {
		return false
	}
	defer func() {
		switch failure := recover().(type) {
		case nil:
		case logFailure:
			g.stopReplica()
			g.host.reportFatalError(fmt.Errorf("group %d: %w", g.id, failure.err))
		default:
			// Raft's state is undefined now, and the RPC server would recover the panic.
			g.stopReplica()
			g.host.reportFatalError(fmt.Errorf("group %d: panic: %v", g.id, failure))
			panic(failure)
		}
	}()
	change()
	g.processReady()
	if !g.isStopped {
		g.scheduleTick()
	}
	return true
}

func (g *Group) stopReplica() {
	g.isStopped = true
	g.cancel()
	g.role, g.leader, g.applyQueue = raft.StateFollower, 0, nil
	g.failRequests("is stopped")
	g.backlog.SetSizes(backlog.Sizes{})
}

// failRequests ends all proposals and barriers. reason is as for newNotReadyError.
func (g *Group) failRequests(reason string) {
	g.abandonProposals("the replica " + reason)
	g.barrier.failRounds(g.newNotReadyError(reason))
}

// isDiverged means that the replica's state or its log differs from another replica's.
func (g *Group) isDiverged() bool { return g.state.Diverged || g.state.HasConflict }

func (g *Group) getRecoveryNumber() uint64 { return g.state.Membership.GetRecovery().GetNumber() }

func (g *Group) newNotReadyError(reason string) error {
	return apierror.New(apierror.ReplicaNotReady, "the replica of group %d on node %d %s", g.id, g.host.config.NodeID, reason)
}

func (g *Group) isLeader() bool { return g.role == raft.StateLeader }

func (g *Group) isLearner() bool {
	return slices.Contains(g.state.Membership.GetLearners(), uint64(g.memberID))
}

// isInitialized is false until a replica created by a leader has accepted its first snapshot.
func (g *Group) isInitialized() bool { return g.state.Membership != nil }

func (g *Group) isRestoring() bool { return g.appliedIndex < g.state.TruncatedIndex }

func (g *Group) advanceTick() {
	g.tick++
	if g.isDetached() {
		g.commitDetachedLog()
		return
	}
	if g.isLeader() {
		g.leaderContactTick = g.tick
	}
	if !g.isInitialized() && g.tick-g.leaderContactTick > inactiveTicks {
		g.removeReplica() // The leader that asked for this replica never added it, or has removed it.
		return
	}
	g.updateQuiescence()
	g.measureProgress()
	g.queryPeers()
	g.digests.advanceTick()
	g.conflicts.advanceTick()
	g.expireRounds()
	if g.isAwaitingPeers() {
		return
	}
	g.expireProposals()
	if g.isLeader() && !g.state.HasConflict {
		g.convergePlacement()
	}
	g.node.Tick()
	g.reportUnreachableLeader()
	g.campaignEarly()
}

// campaignEarly shortens the first election after a start, and that after a leader has stopped.
// Pre-vote makes it harmless if the group already has a leader.
func (g *Group) campaignEarly() {
	voters := g.state.Membership.GetVoters()
	isStarting := g.tick < g.earlyCampaignEndTick && len(voters) > 0 && memberID(voters[0]) == g.memberID
	if (isStarting || g.isFailoverDue()) && g.leader == 0 && g.role != raft.StateCandidate && g.proof == nil {
		_ = g.node.Campaign() // Raft ignores a campaign that it cannot start.
	}
}

// stepRaft passes a message to Raft. Its only errors mean that it ignored the message.
func (g *Group) stepRaft(message *raftpb.Message) { _ = g.node.Step(message) }

// GetStatus returns the state of the group as this replica sees it.
func (g *Group) GetStatus() GroupStatus {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	membership := g.state.Membership
	status := GroupStatus{
		ID: g.id, Leader: g.leader.GetNodeID(), IsLeader: g.isLeader(),
		Term: g.state.Term, CommitIndex: g.state.CommitIndex, AppliedIndex: g.appliedIndex,
		Voters: listVoterNodes(membership.GetVoters(), g.memberID), Learners: raftgroup.CollectNodeIDs(membership.GetLearners()),
		ProgressingLearners: g.listProgressingLearners(),
		PlacementVersion:    membership.GetPlacementVersion(), RecoveryNumber: max(membership.GetRecovery().GetNumber(), g.state.DetachingRecoveryNumber),
		Unproven: g.proof != nil, AwaitedNodes: raftgroup.CollectNodeIDs(g.findAwaitedVoters()), HasStaleMajority: g.hasStaleMajority(),
		LogBytes: g.log.countBytes(0, g.state.LastIndex), ReadCount: g.barrier.readCount, HasConflict: g.state.HasConflict,
	}
	if raftgroup.IsJoint(membership) {
		status.IncomingVoters, status.OutgoingVoters = raftgroup.CollectNodeIDs(raftgroup.ListIncomingVoters(membership)), raftgroup.CollectNodeIDs(raftgroup.ListOutgoingVoters(membership))
	}
	return status
}
