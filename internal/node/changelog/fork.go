package changelog

import (
	"errors"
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
	// Voters is the result of GetForkVoters that the entry carries.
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

// GetForkVoters returns the members that would found a fork. The first is this one, which then
// campaigns at once. Any list is safe, since all replicas read the same one from the entry.
func (g *Group) GetForkVoters() []uint64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	voters := slices.Clone(g.state.Membership.GetVoters())
	if i := slices.Index(voters, uint64(g.memberID)); i > 0 {
		voters[0], voters[i] = voters[i], voters[0]
	}
	return voters
}

// CheckForkVoters returns ReplicaNotReady unless voters are exactly the placement. A founder that the
// parent is about to remove may never apply the entry, and the fork would count its vote for ever.
func (g *Group) CheckForkVoters(voters []uint64) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	p := &g.placement
	if p.version < g.state.Membership.GetPlacementVersion() || len(voters) != len(p.nodes) ||
		slices.ContainsFunc(voters, func(voter uint64) bool { return !g.isMemberPlaced(voter) }) {
		return g.newNotReadyError("is changing its voters")
	}
	return nil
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
	excluded []uint64
	// lineage is the parent and its ancestors.
	lineage []uint32
	// A disk that this node has lost may have applied the entries up to provenIndex, created their
	// forks, and voted in them.
	provenIndex uint64
	// staleIndex is the same for a disk whose loss is certain.
	staleIndex uint64
}

func newForkParent(id GroupID, state *pb.RaftReplicaState, provenIndex uint64) forkParent {
	parent := forkParent{
		memberID: state.MemberId, excluded: state.Membership.GetExcluded(),
		lineage:     append([]uint32{uint32(id)}, state.Membership.GetAncestors()...),
		provenIndex: provenIndex, staleIndex: state.StaleIndex,
	}
	if state.Stale {
		parent.staleIndex = math.MaxUint64
	}
	return parent
}

// createForks must be called without mutex, and serialized with Apply.
func (g *Group) createForks() error {
	return g.host.createForks(g.stateMachine, func() forkParent {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if g.state.Unproven {
			return newForkParent(g.id, g.state, math.MaxUint64)
		}
		return newForkParent(g.id, g.state, g.state.ProvenIndex)
	})
}

// createForks durably creates this node's replicas of the state machine's forks. It is idempotent,
// and Open repeats it, so the state machine and the write-ahead log need no common transaction.
func (h *Host) createForks(stateMachine StateMachine, getParent func() forkParent) error {
	forking, canFork := stateMachine.(ForkingStateMachine)
	if !canFork {
		return nil
	}
	forks, err := forking.TakeForks()
	if err != nil || len(forks) == 0 {
		return err
	}
	parent := getParent()
	for _, fork := range forks {
		if err := h.createFork(fork, parent); err != nil && !errors.Is(err, errHostStopped) {
			return fmt.Errorf("create group %d: %w", fork.ID, err)
		}
	}
	// The parent must not be destroyed before this is durable. If the host stops, it is not.
	return h.waitUntilDurable(h.appendRecords())
}

func (h *Host) createFork(fork Fork, parent forkParent) error {
	h.lifecycleMutex.Lock()
	defer h.lifecycleMutex.Unlock()
	group, tombstone := h.findReplica(fork.ID)
	if group != nil || h.context.Err() != nil {
		return nil
	}
	founders := &pb.RaftMembership{Index: bootstrapIndex, Voters: fork.Voters, Ancestors: parent.lineage}
	membership := mergeMemberships(founders, &pb.RaftMembership{Excluded: parent.excluded})
	if tombstone == nil && slices.Contains(membership.Voters, parent.memberID) {
		// Without the state, the member still votes, so that the fork has the majority that its parent has.
		state := &pb.RaftReplicaState{
			MemberId: parent.memberID, Membership: membership, Term: 1,
			Unproven: fork.Index <= parent.provenIndex, Stale: fork.Index <= min(parent.provenIndex, parent.staleIndex),
		}
		if fork.HasState {
			state.TruncatedTerm, state.TruncatedIndex, state.LastIndex, state.CommitIndex = 1, bootstrapIndex, bootstrapIndex, bootstrapIndex
		}
		return h.createGroup(fork.ID, state)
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
