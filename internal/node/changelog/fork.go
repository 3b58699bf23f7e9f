package changelog

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// Fork is a group that an entry of another group creates, with a part of that group's state.
type Fork struct {
	// ID is greater than the parent's, and is never reused.
	ID GroupID
	// Index is the index of the entry in the parent's log.
	Index uint64
	// Term and Voters are the ForkFounders that the entry carries.
	Term   uint64
	Voters []uint64
	// HasState means that OpenStateMachine has not been called for ID, and would return the fork's
	// initial state, which is durable. It is false if a snapshot took the place of the entry.
	HasState bool
}

// ForkingStateMachine is a StateMachine whose entries can create groups.
type ForkingStateMachine interface {
	StateMachine
	// TakeForks returns the forks that are new since the last call. After opening and after Restore,
	// it returns all of them.
	TakeForks() ([]Fork, error)
	// ReserveSnapshot is called with the stream of a snapshot before Raft sees it, concurrently with
	// the other methods. An error refuses the snapshot for now: the state of a parent on this node can
	// still include that of its fork.
	ReserveSnapshot(r io.Reader) error
}

// ForkFounders is what an entry that creates a fork must carry.
type ForkFounders struct {
	// Term is the term of the entry.
	Term uint64
	// Voters are the parent's voters. The first is its leader, which campaigns at once in the fork.
	// Without any, the fork's state is discarded.
	Voters []uint64
	// IgnoresPlacement permits the fork while the voters are not the placement yet.
	IgnoresPlacement bool
}

// GetForkFounders returns the founders of a fork that this replica would propose now.
func (g *Group) GetForkFounders() ForkFounders {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return ForkFounders{Term: g.state.Term, Voters: g.listForkVoters()}
}

func (g *Group) listForkVoters() []uint64 {
	if g.isDetached() {
		return []uint64{uint64(g.memberID)}
	}
	voters := slices.Clone(g.state.Membership.GetVoters())
	if i := slices.Index(voters, uint64(g.memberID)); i > 0 {
		voters[0], voters[i] = voters[i], voters[0]
	}
	return voters
}

// ProposeFork is Propose for an entry that creates a fork. It returns ReplicaNotReady, and appends nothing,
// if founders is outdated or the voters are changing.
//
// Forks and membership changes exclude each other, so the majority that commits the entry consists of founders.
func (g *Group) ProposeFork(ctx context.Context, data []byte, founders ForkFounders) (any, error) {
	return g.runProposal(ctx, ClassUrgent, func() (*proposal, error) {
		isCurrent := founders.Term == g.state.Term && (len(founders.Voters) == 0 || slices.Equal(founders.Voters, g.listForkVoters()))
		if !isCurrent || !g.isMembershipStable() || !founders.IgnoresPlacement && !g.hasSettledVoters() {
			return nil, g.newNotReadyError("is changing its voters")
		}
		// Applying the entry waits for a sync of the state machine, and reads wait for that.
		if err := g.checkDiskSpace(ClassEdit); err != nil {
			return nil, err
		}
		appended, err := g.appendProposal(data, ClassUrgent)
		if err == nil {
			g.proposals.lastForkIndex = appended.id.index
		}
		return appended, err
	})
}

// hasSettledVoters reports whether a leader's voters are exactly the placement, with no change in progress.
func (g *Group) hasSettledVoters() bool {
	voters := g.state.Membership.Voters
	return g.isMembershipStable() && len(voters) == len(g.placement.nodes) &&
		!slices.ContainsFunc(voters, func(voter uint64) bool { return !g.isMemberPlaced(voter) })
}

// isEmpty is true until the first snapshot of a replica that started without the group's state.
func (g *Group) isEmpty() bool { return g.state.LastIndex == 0 }

// reserveSnapshot must be called without mutex.
func (g *Group) reserveSnapshot(stream io.Reader) error {
	if forking, canFork := g.stateMachine.(ForkingStateMachine); canFork {
		return forking.ReserveSnapshot(stream)
	}
	return nil
}

// forkParent is what a fork inherits from the local replica of its parent.
type forkParent struct {
	memberID uint64
	// lineage is the parent and its ancestors.
	lineage []uint32
	// A disk that this node has lost may have applied the entries up to provenIndex, created their
	// forks, and voted in them.
	provenIndex uint64
	// staleIndex is the same for a disk whose loss is certain.
	staleIndex uint64
	isDiverged bool
}

func newForkParent(id GroupID, state *pb.RaftReplicaState, provenIndex uint64) forkParent {
	parent := forkParent{
		memberID:    state.MemberId,
		lineage:     append([]uint32{uint32(id)}, state.Membership.GetAncestors()...),
		provenIndex: provenIndex, staleIndex: state.StaleIndex, isDiverged: state.Diverged,
	}
	if state.Stale {
		parent.staleIndex = math.MaxUint64
	}
	return parent
}

func (g *Group) describeForkParent() forkParent {
	if g.proof != nil {
		return newForkParent(g.id, g.state, math.MaxUint64)
	}
	return newForkParent(g.id, g.state, g.state.ProvenIndex)
}

func takeForks(stateMachine StateMachine) ([]Fork, error) {
	if forking, canFork := stateMachine.(ForkingStateMachine); canFork {
		return forking.TakeForks()
	}
	return nil, nil
}

// createForks creates the state machine's new forks, and lists them in the membership. It must be called
// without mutex, and serialized with Apply.
func (g *Group) createForks() error {
	forks, err := takeForks(g.stateMachine)
	if err != nil || len(forks) == 0 {
		return err
	}
	applied := make([]*pb.RaftFork, len(forks))
	for i, fork := range forks {
		applied[i] = &pb.RaftFork{GroupId: uint32(fork.ID), Index: fork.Index, Term: fork.Term, Voters: fork.Voters}
	}
	g.mutex.Lock()
	membership := g.state.Membership.CloneVT()
	if membership != nil && !g.isDetached() {
		membership.Forks = mergeForks(membership.Forks, applied)
		g.state.Membership = membership
	}
	parent := g.describeForkParent()
	g.mutex.Unlock()
	return g.host.createForks(forks, parent)
}

// mergeForks returns the union of two lists.
func mergeForks(forks, others []*pb.RaftFork) []*pb.RaftFork {
	for _, other := range others {
		if !slices.ContainsFunc(forks, func(fork *pb.RaftFork) bool { return fork.GroupId == other.GroupId }) {
			forks = append(slices.Clip(forks), other)
		}
	}
	return forks
}

// createForks durably creates this node's replicas of forks. It is idempotent, and Open repeats it, so the
// state machine and the write-ahead log need no common transaction.
func (h *Host) createForks(forks []Fork, parent forkParent) error {
	if len(forks) == 0 {
		return nil
	}
	for _, fork := range forks {
		if err := h.createFork(fork, parent); err != nil {
			return fmt.Errorf("create group %d: %w", fork.ID, err)
		}
	}
	// The parent must not be destroyed before this is durable. If the host stops, it is not.
	return h.waitUntilDurable(h.appendRecords())
}

func (h *Host) createFork(fork Fork, parent forkParent) error {
	h.lifecycleMutex.Lock()
	defer h.lifecycleMutex.Unlock()
	if h.context.Err() != nil {
		return errHostStopped
	}
	group, tombstone := h.findReplica(fork.ID)
	if group != nil {
		return nil
	}
	// A recovery of the parent does not extend to the fork, which may have continued on other nodes.
	membership := &pb.RaftMembership{Index: bootstrapIndex, Voters: fork.Voters, Ancestors: parent.lineage}
	if tombstone == nil && slices.Contains(membership.Voters, parent.memberID) {
		// Without the state, the member still votes, so that the fork has the majority that its parent has.
		state := &pb.RaftReplicaState{
			MemberId: parent.memberID, Membership: membership, Term: 1, Diverged: parent.isDiverged && fork.HasState,
			Unproven: fork.Index <= parent.provenIndex, Stale: fork.Index <= min(parent.provenIndex, parent.staleIndex),
		}
		if state.Unproven {
			state.MarkedCommit = h.commits.getCommit(fork.ID)
		}
		if fork.HasState {
			state.TruncatedTerm, state.TruncatedIndex, state.LastIndex, state.CommitIndex = 1, bootstrapIndex, bootstrapIndex, bootstrapIndex
		}
		return h.createGroup(fork.ID, state)
	}
	if tombstone == nil && len(fork.Voters) == 0 {
		// The group may count the parent's member from the entry that a recovery lost. See isForkPending.
		h.writeTombstone(fork.ID, &pb.RaftReplicaState{}, pb.RaftReplicaState_LIFECYCLE_DESTROYED)
	}
	if !fork.HasState {
		return nil
	}
	unused, err := h.config.OpenStateMachine(fork.ID)
	if err != nil {
		return err
	}
	return unused.Destroy()
}

// isForkPending reports whether a local ancestor will create a voter of membership once it catches
// up. A new member in its place would need a snapshot, and an unproven peer would wait for the voter
// for ever. It requires lifecycleMutex, and that the node never had the group.
func (h *Host) isForkPending(membership *pb.RaftMembership) bool {
	for _, id := range membership.GetAncestors() {
		if group, tombstone := h.findReplica(GroupID(id)); group != nil || tombstone != nil {
			return group != nil && slices.Contains(membership.Voters, uint64(group.memberID))
		}
	}
	return false
}
