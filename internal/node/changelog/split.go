package changelog

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

// Split is an entry of a parent group that creates a child group with a part of the parent's state.
type Split struct {
	// ID is greater than the parent's, and is never reused.
	ID GroupID
	// Index is the index of the entry in the parent's log.
	Index uint64
	// Term, Voters and Learners are the InitialMembers that the entry carries.
	Term             uint64
	Voters, Learners []uint64
	// HasState means that OpenStateMachine has not been called for ID, and would return the child's
	// initial state, which is durable. It is false if a snapshot took the place of the entry.
	HasState bool
}

// SplittingStateMachine is a StateMachine whose entries can create groups.
type SplittingStateMachine interface {
	StateMachine
	// TakeSplits returns the splits that are new since the last call. After opening and after Restore,
	// it returns all of them.
	TakeSplits() ([]Split, error)
	// ReserveSnapshot is called with the stream of a snapshot before Raft sees it, concurrently with
	// the other methods. An error refuses the snapshot for now: the state of a parent on this node can
	// still include that of its child.
	ReserveSnapshot(r io.Reader) error
}

// InitialMembers is what the entry of a split must carry.
type InitialMembers struct {
	// Term is the term of the entry.
	Term uint64
	// Voters are the parent's voters. The first is its leader, which campaigns at once in the child.
	// Without any, the child's state is discarded.
	Voters []uint64
	// Learners are the parent's learners. Each keeps its copy of the child until the child's leader removes it.
	Learners []uint64
	// IgnoresPlacement permits the split while the voters are not the placement yet.
	IgnoresPlacement bool
}

// splitter creates the local replicas of a group's children.
type splitter struct {
	group *Group
	// lastProposedIndex is that of the last entry that ProposeSplit has appended since Group.roleChangeTick, or 0.
	lastProposedIndex uint64
}

// GetInitialMembers returns the members of the child of a split that this replica would propose now.
func (g *Group) GetInitialMembers() InitialMembers {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	initial := InitialMembers{Term: g.state.Term, Voters: g.splits.listInitialVoters()}
	if !g.isDetached() {
		initial.Learners = g.state.Membership.GetLearners()
	}
	return initial
}

func (s *splitter) listInitialVoters() []uint64 {
	g := s.group
	if g.isDetached() {
		return []uint64{uint64(g.memberID)}
	}
	voters := slices.Clone(g.state.Membership.GetVoters())
	if i := slices.Index(voters, uint64(g.memberID)); i > 0 {
		voters[0], voters[i] = voters[i], voters[0]
	}
	return voters
}

// ProposeSplit is Propose for the entry of a split. It returns ReplicaNotReady, and appends nothing,
// if initial is outdated or the voters are changing.
//
// Splits and membership changes exclude each other, so the majority that commits the entry consists of initial voters.
func (g *Group) ProposeSplit(ctx context.Context, data []byte, initial InitialMembers) (any, error) {
	return g.proposals.runProposal(ctx, ClassUrgent, func() (*proposal, error) {
		isCurrent := initial.Term == g.state.Term && (len(initial.Voters) == 0 || slices.Equal(initial.Voters, g.splits.listInitialVoters()))
		if !isCurrent || !g.placement.isMembershipStable() || !initial.IgnoresPlacement && !g.placement.hasSettledVoters() {
			return nil, g.newNotReadyError("is changing its voters")
		}
		// Applying the entry waits for a sync of the state machine, and reads wait for that.
		if err := g.space.checkDiskSpace(ClassEdit); err != nil {
			return nil, err
		}
		appended, err := g.proposals.appendProposal(data, ClassUrgent)
		if err == nil {
			g.splits.lastProposedIndex = appended.id.Index
		}
		return appended, err
	})
}

// reserveSnapshot must be called without mutex.
func (s *splitter) reserveSnapshot(stream io.Reader) error {
	if splitting, canSplit := s.group.stateMachine.(SplittingStateMachine); canSplit {
		return splitting.ReserveSnapshot(stream)
	}
	return nil
}

// splitParent is what a child inherits from the local replica of its parent.
type splitParent struct {
	memberID uint64
	// lineage is the parent and its ancestors.
	lineage []uint32
	// A disk that this node has lost may have applied the entries up to provenIndex, created their
	// children, and voted in them.
	provenIndex uint64
	// staleIndex is the same for a disk whose loss is certain.
	staleIndex uint64
	isDiverged bool
}

func newSplitParent(id GroupID, state *pb.RaftReplicaState, provenIndex uint64) splitParent {
	parent := splitParent{
		memberID:    state.MemberId,
		lineage:     append([]uint32{uint32(id)}, state.Membership.GetAncestors()...),
		provenIndex: provenIndex, staleIndex: state.StaleIndex, isDiverged: state.Diverged,
	}
	if state.Stale {
		parent.staleIndex = math.MaxUint64
	}
	return parent
}

func (s *splitter) describeSplitParent() splitParent {
	g := s.group
	if !g.freshness.isProven() {
		return newSplitParent(g.id, g.state, math.MaxUint64)
	}
	return newSplitParent(g.id, g.state, g.state.ProvenIndex)
}

func takeSplits(stateMachine StateMachine) ([]Split, error) {
	if splitting, canSplit := stateMachine.(SplittingStateMachine); canSplit {
		return splitting.TakeSplits()
	}
	return nil, nil
}

// createChildren creates the children of the state machine's new splits, and lists them in the membership. It must be called
// without mutex, and serialized with Apply.
func (s *splitter) createChildren() error {
	g := s.group
	splits, err := takeSplits(g.stateMachine)
	if err != nil || len(splits) == 0 {
		return err
	}
	applied := make([]*pb.RaftSplit, len(splits))
	for i, split := range splits {
		applied[i] = &pb.RaftSplit{GroupId: uint32(split.ID), Index: split.Index, Term: split.Term, Voters: split.Voters}
	}
	g.mutex.Lock()
	membership := g.state.Membership.CloneVT()
	if membership != nil && !g.isDetached() {
		membership.Splits = raftgroup.MergeSplits(membership.Splits, applied)
		g.state.Membership = membership
	}
	parent := s.describeSplitParent()
	g.mutex.Unlock()
	return g.host.createChildren(splits, parent)
}

// createChildren durably creates this node's replicas of the children of splits. It is idempotent, and Open repeats it, so the
// state machine and the write-ahead log need no common transaction.
func (h *Host) createChildren(splits []Split, parent splitParent) error {
	if len(splits) == 0 {
		return nil
	}
	for _, split := range splits {
		if err := h.createChild(split, parent); err != nil {
			return fmt.Errorf("create group %d: %w", split.ID, err)
		}
	}
	// The parent must not be destroyed before this is durable. If the host stops, it is not.
	return h.waitUntilDurable(h.appendRecords())
}

func (h *Host) createChild(split Split, parent splitParent) error {
	h.lifecycleMutex.Lock()
	defer h.lifecycleMutex.Unlock()
	if h.context.Err() != nil {
		return errHostStopped
	}
	group, tombstone := h.findReplica(split.ID)
	if group != nil {
		return nil
	}
	// A recovery of the parent does not extend to the child, which may have continued on other nodes.
	membership := &pb.RaftMembership{Index: raftgroup.BootstrapIndex, Voters: split.Voters, Learners: split.Learners, Ancestors: parent.lineage}
	if tombstone == nil && (slices.Contains(split.Voters, parent.memberID) || split.HasState && slices.Contains(split.Learners, parent.memberID)) {
		// Without the state, the member still votes, so that the child has the majority that its parent has.
		// Its terms continue from the parent's, so that the children of two histories differ too.
		state := &pb.RaftReplicaState{
			MemberId: parent.memberID, Membership: membership, Term: max(split.Term, 1), Diverged: parent.isDiverged && split.HasState,
			Unproven: split.Index <= parent.provenIndex, Stale: split.Index <= min(parent.provenIndex, parent.staleIndex),
		}
		if state.Unproven {
			state.MarkedCommit = h.commits.getCommit(split.ID)
		}
		if split.HasState {
			state.TruncatedTerm, state.TruncatedIndex, state.LastIndex, state.CommitIndex = 1, raftgroup.BootstrapIndex, raftgroup.BootstrapIndex, raftgroup.BootstrapIndex
		}
		return h.createGroup(split.ID, state)
	}
	if tombstone == nil && len(split.Voters) == 0 {
		// The group may count the parent's member from the entry that a recovery lost. See isChildPending.
		h.writeTombstone(split.ID, &pb.RaftReplicaState{}, pb.RaftReplicaState_LIFECYCLE_DESTROYED)
	}
	if !split.HasState {
		return nil
	}
	unused, err := h.config.OpenStateMachine(split.ID)
	if err != nil {
		return err
	}
	return unused.Destroy()
}

// isChildPending reports whether a local ancestor will create a voter of membership once it catches
// up. A new member in its place would need a snapshot, and an unproven peer would wait for the voter
// for ever. It requires lifecycleMutex, and that the node never had the group.
func (h *Host) isChildPending(membership *pb.RaftMembership) bool {
	for _, id := range membership.GetAncestors() {
		if group, tombstone := h.findReplica(GroupID(id)); group != nil || tombstone != nil {
			return group != nil && slices.Contains(membership.Voters, uint64(group.memberID))
		}
	}
	return false
}
