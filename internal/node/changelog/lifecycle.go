package changelog

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/divergence"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
	"github.com/genswitch/genswitch/internal/node/changelog/wal"
)

// Bootstrap creates this node's replicas of new groups. Every node of a group must be given the same
// list, whose first node campaigns at once. Groups that do not list this node, or that it has or
// once had, are skipped.
func (h *Host) Bootstrap(groups map[GroupID][]NodeID) error {
	h.lifecycleMutex.Lock()
	defer h.lifecycleMutex.Unlock()
	for _, groupID := range slices.Sorted(maps.Keys(groups)) {
		nodes := groups[groupID]
		if group, tombstone := h.findReplica(groupID); group != nil || tombstone != nil || !slices.Contains(nodes, h.config.NodeID) {
			continue
		}
		membership := &pb.RaftMembership{Index: raftgroup.BootstrapIndex}
		for _, nodeID := range nodes {
			membership.Voters = append(membership.Voters, uint64(raftgroup.NewMemberID(nodeID, 0)))
		}
		err := h.createGroup(groupID, &pb.RaftReplicaState{
			MemberId: uint64(raftgroup.NewMemberID(h.config.NodeID, 0)), Membership: membership,
			Term: 1, TruncatedTerm: 1, TruncatedIndex: raftgroup.BootstrapIndex, LastIndex: raftgroup.BootstrapIndex, CommitIndex: raftgroup.BootstrapIndex,
			// A disk from before an earlier Bootstrap has forgotten that this member existed.
			Unproven: h.isDiskStale, Stale: h.isDiskStale,
		})
		if err != nil {
			return fmt.Errorf("bootstrap group %d: %w", groupID, err)
		}
	}
	return h.waitUntilDurable(h.appendRecords())
}

// createReplica returns the ID of this node's member of a group, which it creates if there is none.
// The suffix is random, so a disk that has forgotten a member cannot create it again.
func (h *Host) createReplica(origin NodeID, groupID GroupID, membership *pb.RaftMembership) (memberID, error) {
	h.lifecycleMutex.Lock()
	defer h.lifecycleMutex.Unlock()
	isReusable := false
	if group := h.GetGroup(groupID); group != nil {
		group.update(func() {
			if !group.conflicts.admitHistory(origin, divergence.NewHistory(entryID{}, membership), membership.GetVoters()...) {
				return
			}
			group.learnMembership(membership)
			// A member that was removed must not be added again.
			isReusable = !group.isInitialized() || raftgroup.ContainsMember(membership, group.memberID)
		})
	}
	group, tombstone := h.findReplica(groupID)
	if group != nil && isReusable {
		return group.memberID, h.waitUntilDurable(h.appendRecords())
	}
	if group != nil || tombstone.GetLifecycle() == pb.RaftReplicaState_LIFECYCLE_REMOVED {
		return 0, apierror.New(apierror.ReplicaNotReady, "the previous replica of group %d is being destroyed", groupID)
	}
	if tombstone == nil && h.isChildPending(membership) {
		return 0, apierror.New(apierror.ReplicaNotReady, "the parent of group %d has yet to create its replica", groupID)
	}
	member := raftgroup.NewMemberID(h.config.NodeID, drawNonzeroBits(raftgroup.MemberSuffixBits))
	if err := h.createGroup(groupID, &pb.RaftReplicaState{MemberId: uint64(member), PreviousMembership: tombstone.GetMembership()}); err != nil {
		return 0, err
	}
	return member, h.waitUntilDurable(h.appendRecords())
}

// createGroup requires lifecycleMutex.
func (h *Host) createGroup(groupID GroupID, state *pb.RaftReplicaState) error {
	if h.context.Err() != nil {
		return errHostStopped
	}
	stateMachine, err := h.config.OpenStateMachine(groupID)
	if err != nil {
		return err
	}
	// A log that has lost its end can create a group again whose later entries were applied.
	if appliedIndex := stateMachine.GetAppliedIndex(); state.LastIndex > 0 && appliedIndex > state.LastIndex {
		return fmt.Errorf("%w: applied index %d is after the new log's last index %d", ErrCorrupt, appliedIndex, state.LastIndex)
	}
	group, err := newGroup(h, groupID, state, nil, stateMachine, state.TruncatedIndex)
	if err != nil {
		return err
	}
	group.update(func() {
		h.registerGroup(group)
		group.writeState(nil)
		group.leadership.campaignEarly()
	})
	return nil
}

// preloadStateMachines does nothing if a removal or a restore is unfinished, since those change the
// stored data between two calls of OpenStateMachine.
func (h *Host) preloadStateMachines(replicas replayedReplicas) error {
	if h.config.PreloadStateMachines == nil {
		return nil
	}
	var groupIDs []GroupID
	for groupID, replica := range replicas {
		if replica.state.GetLifecycle() == pb.RaftReplicaState_LIFECYCLE_DESTROYED {
			continue
		}
		isRestoreUnfinished, err := h.snapshotFiles.hasSnapshotFile(replica.state.GetSnapshotId())
		if err != nil || isRestoreUnfinished || replica.state == nil || replica.state.Lifecycle == pb.RaftReplicaState_LIFECYCLE_REMOVED {
			return err
		}
		groupIDs = append(groupIDs, groupID)
	}
	return h.config.PreloadStateMachines(groupIDs)
}

// reopenReplica returns nil for a replica that was removed.
func (h *Host) reopenReplica(groupID GroupID, replica *replayedReplica) (*Group, error) {
	slots, err := replica.collectSlots()
	if err != nil {
		return nil, err
	}
	state := replica.state
	if state.Lifecycle == pb.RaftReplicaState_LIFECYCLE_DESTROYED {
		h.writeTombstone(groupID, state, state.Lifecycle)
		return nil, nil
	}
	stateMachine, err := h.config.OpenStateMachine(groupID)
	if err != nil {
		return nil, err
	}
	if state.Lifecycle == pb.RaftReplicaState_LIFECYCLE_REMOVED {
		splits, err := takeSplits(stateMachine)
		if err == nil {
			// A tombstone does not say whether its disk was current.
			err = h.createChildren(splits, newSplitParent(groupID, state, math.MaxUint64))
		}
		if err != nil {
			return nil, err
		}
		return nil, h.destroyStateMachine(groupID, state, stateMachine)
	}
	// No entry is truncated before the restore of its snapshot has finished.
	appliedIndex := state.TruncatedIndex
	isRestoreUnfinished, err := h.snapshotFiles.hasSnapshotFile(state.SnapshotId)
	if err == nil && isRestoreUnfinished {
		err = h.snapshotFiles.restoreSnapshotFile(state.SnapshotId, appliedIndex, stateMachine.Restore)
	} else if state.TruncatedIndex > 0 {
		appliedIndex = stateMachine.GetAppliedIndex()
		// Only a bootstrapped group starts from the empty state. A split's child without its state has lost it.
		if len(state.Membership.GetAncestors()) == 0 {
			appliedIndex = max(appliedIndex, raftgroup.BootstrapIndex)
		}
	}
	if err != nil {
		return nil, err
	}
	if appliedIndex < state.TruncatedIndex || appliedIndex > state.LastIndex {
		return nil, fmt.Errorf("%w: applied index %d is outside the log [%d, %d]", ErrCorrupt, appliedIndex, state.TruncatedIndex, state.LastIndex)
	}
	state.CommitIndex = max(state.CommitIndex, appliedIndex)
	return newGroup(h, groupID, state, slots, stateMachine, appliedIndex)
}

func (h *Host) findReplica(groupID GroupID) (*Group, *pb.RaftReplicaState) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.GetGroup(groupID), h.tombstones[groupID]
}

func (h *Host) registerGroup(group *Group) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	groups := maps.Clone(*h.groups.Load())
	groups[group.id] = group
	h.groups.Store(&groups)
	delete(h.tombstones, group.id)
	select {
	case h.groupAdded <- struct{}{}:
	default:
	}
}

func newTombstone(state *pb.RaftReplicaState, lifecycle pb.RaftReplicaState_Lifecycle) *pb.RaftReplicaState {
	return &pb.RaftReplicaState{Lifecycle: lifecycle, MemberId: state.MemberId, Membership: cmp.Or(state.Membership, state.PreviousMembership)}
}

// writeTombstone replaces a group by a tombstone. The channel is closed once that is durable.
func (h *Host) writeTombstone(groupID GroupID, state *pb.RaftReplicaState, lifecycle pb.RaftReplicaState_Lifecycle) <-chan struct{} {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	groups := maps.Clone(*h.groups.Load())
	delete(groups, groupID)
	h.groups.Store(&groups)
	h.tombstones[groupID] = newTombstone(state, lifecycle)
	return h.appendRecords(encodeStateRecord(groupID, h.tombstones[groupID]))
}

// rewriteTombstones copies all tombstones to the end of the write-ahead log.
func (h *Host) rewriteTombstones() <-chan struct{} {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var records []wal.Record
	for groupID, tombstone := range h.tombstones {
		records = append(records, encodeStateRecord(groupID, tombstone))
	}
	return h.appendRecords(records...)
}

func (h *Host) destroyStateMachine(groupID GroupID, state *pb.RaftReplicaState, stateMachine StateMachine) error {
	if err := stateMachine.Destroy(); err != nil {
		return fmt.Errorf("destroy state machine of group %d: %w", groupID, err)
	}
	h.writeTombstone(groupID, state, pb.RaftReplicaState_LIFECYCLE_DESTROYED)
	return nil
}

// removeReplica deletes this replica. To Raft this is a permanent crash, so it never affects safety.
func (g *Group) removeReplica() {
	g.logger.Info("removing replica")
	g.stopReplica()
	if g.snapshots.incoming != nil {
		g.space.releaseRestoreSpace(g.snapshots.incoming)
	}
	durable := g.host.writeTombstone(g.id, g.state, pb.RaftReplicaState_LIFECYCLE_REMOVED)
	g.host.startGoroutine(func() {
		if g.host.waitUntilDurable(durable) != nil {
			return
		}
		if prepareRemoval := g.host.config.PrepareRemoval; prepareRemoval != nil {
			// Close waits for this. A drained node does not start again, so it must finish the removal.
			prepareRemoval(context.WithoutCancel(g.host.context), g.id)
		}
		g.applier.syncMutex.Lock()
		defer g.applier.syncMutex.Unlock()
		g.applier.applyMutex.Lock()
		defer g.applier.applyMutex.Unlock()
		g.host.snapshotFiles.discardSnapshotFile(g.state.SnapshotId)
		if err := g.host.destroyStateMachine(g.id, g.state, g.stateMachine); err != nil {
			g.host.reportFatalError(err)
		}
	})
}
