package changelog

import (
	"context"
	"sync/atomic"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/load/diskspace"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

// spaceLevel says for which entries a disk has space.
type spaceLevel int32

const (
	spaceForAll    = spaceLevel(ClassBulk)
	spaceForEdits  = spaceLevel(ClassEdit)
	spaceForUrgent = spaceLevel(ClassUrgent)
	// spaceExhausted means that half of the reserve is used. The rest is kept for a majority that needs this node.
	spaceExhausted = spaceForUrgent + 1
	// spaceForErasures is spaceExhausted with no free space but that of ReserveSpaceForErasures.
	spaceForErasures = spaceExhausted + 1
)

func (l spaceLevel) allowsClass(class Class) bool { return min(l, spaceForUrgent) <= spaceLevel(class) }

func (h *Host) getSpaceLevel() spaceLevel { return spaceLevel(h.spaceLevel.Load()) }

// ReserveSpaceForErasures makes CheckPermissionSpace count the last byteCount of free space as used.
func (h *Host) ReserveSpaceForErasures(byteCount uint64) {
	if h.erasureBytes.Swap(byteCount) != byteCount {
		h.measureDiskSpace()
	}
}

// measureDiskSpace admits all classes on a filesystem that does not report its usage.
func (h *Host) measureDiskSpace() {
	h.spaceMutex.Lock()
	defer h.spaceMutex.Unlock()
	level := spaceForAll
	switch usage, err := diskspace.Measure(h.config.FS, h.config.Directory); {
	case err != nil:
	case h.erasureBytes.Load() >= max(usage.AvailableBytes, 1):
		level = spaceForErasures
	case !usage.AllowsReplication():
		level = spaceExhausted
	case !usage.AllowsEdits():
		level = spaceForUrgent
	case usage.GetBuildBytes() == 0:
		level = spaceForEdits
	}
	if spaceLevel(h.spaceLevel.Swap(int32(level))) != level {
		// Leaders learn the level from heartbeat responses.
		h.wakeGroups(func(*Group) bool { return true })
	}
}

// findSpaceLevel returns false for a member that has been silent for an election timeout.
func (g *Group) findSpaceLevel(member memberID) (level spaceLevel, isActive bool) {
	if member == g.memberID {
		return g.host.getSpaceLevel(), true
	}
	peer := g.getPeer(member)
	return peer.space, g.tick-peer.contactTick < electionTicks
}

func (g *Group) hasMajorityWithSpace() bool { return g.hasMajorityWithin(spaceForEdits) }

func (g *Group) hasMajorityWithin(maxLevel spaceLevel) bool {
	return raftgroup.HasMajority(g.state.Membership, func(voter uint64) bool {
		level, isActive := g.findSpaceLevel(memberID(voter))
		return isActive && level <= maxLevel
	})
}

// checkDiskSpace refuses ClassBulk if any active member's disk is too full for it, and ClassEdit only
// if the others are no majority. The control group is exempt: its entries are small, and dropping a
// generation frees space.
func (g *Group) checkDiskSpace(class Class) error {
	if g.id == ControlGroupID || class == ClassUrgent || class == ClassEdit && g.hasMajorityWithSpace() {
		return nil
	}
	return g.checkSpaceLevels(spaceLevel(class))
}

// CheckPermissionSpace must precede the proposal of a client's writes in ClassUrgent, except erasures.
func (g *Group) CheckPermissionSpace() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.isLeader() || g.hasMajorityWithin(spaceExhausted) && g.host.getSpaceLevel() != spaceForErasures {
		return nil
	}
	return g.checkSpaceLevels(spaceExhausted)
}

// checkSpaceLevels returns an error if an active member is above maxLevel.
func (g *Group) checkSpaceLevels(maxLevel spaceLevel) error {
	for _, member := range raftgroup.ListMembers(g.state.Membership) {
		if level, isActive := g.findSpaceLevel(memberID(member)); isActive && level > maxLevel {
			return apierror.New(apierror.Overloaded, "the disk of node %d, which holds group %d, is full", memberID(member).GetNodeID(), g.id)
		}
	}
	return nil
}

// isReplicationSuspended reports whether this leader sends neither entries nor snapshots to peer.
func (g *Group) isReplicationSuspended(peer *peerState) bool {
	return peer.space >= spaceExhausted && g.isLeader() && g.id != ControlGroupID &&
		(g.hasMajorityWithSpace() || peer.space == spaceForErasures && g.hasMajorityWithin(spaceExhausted))
}

func (g *Group) needsRefusedSnapshot() bool { return g.state.CommitIndex < g.refusedSnapshotIndex }

// LacksSpace reports whether the disk is too full for replication, or for the snapshot that this replica needs.
func (g *Group) LacksSpace() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.host.getSpaceLevel() >= spaceExhausted || g.needsRefusedSnapshot()
}

// IsSuspended reports whether this replica receives no entries for lack of disk space: its leader withholds them, or
// they follow a snapshot that does not fit.
func (g *Group) IsSuspended() (isSuspended bool) {
	g.update(func() { isSuspended = (g.isSuspended || g.needsRefusedSnapshot()) && !g.isLeader() })
	return isSuspended
}

// SizedStateMachine is a StateMachine whose Restore frees the previous state before it needs that space.
type SizedStateMachine interface {
	// MeasureStoredBytes is called concurrently with the other methods.
	MeasureStoredBytes(ctx context.Context) (int64, error)
}

// claimRestoreSpace is called as the file of snapshot grows. The restore needs fileBytes again, less what it frees.
// It must be called without mutex, and releaseRestoreSpace must follow.
func (g *Group) claimRestoreSpace(snapshot *incomingSnapshot, fileBytes int64) (err error) {
	defer func() {
		if apierror.HasCode(err, apierror.Overloaded) {
			g.update(func() { g.refusedSnapshotIndex = snapshot.header.LastIndex })
		}
	}()
	if !g.host.getSpaceLevel().allowsClass(ClassEdit) {
		return apierror.New(apierror.Overloaded, "the snapshot would use the disk space that is reserved for ClassUrgent")
	}
	freedBytes, err := snapshot.measureFreedBytes()
	if addedBytes := fileBytes - freedBytes - snapshot.claimedBytes.Load(); err == nil && addedBytes > 0 {
		if err := g.host.restoreSpace.ClaimSpace(addedBytes, diskspace.Usage.AllowsReplication); err != nil {
			return apierror.New(apierror.Overloaded, "the restore of a snapshot needs at least %d bytes: %v", fileBytes-freedBytes, err)
		}
		snapshot.claimedBytes.Add(addedBytes)
	}
	return err
}

func (g *Group) releaseRestoreSpace(snapshot *incomingSnapshot) {
	g.host.restoreSpace.ReleaseSpace(snapshot.claimedBytes.Swap(0))
}

// measureStoredBytes runs on a goroutine that Close waits for, since the state machine is closed afterwards.
func (g *Group) measureStoredBytes() (byteCount int64, err error) {
	sized, isSized := g.stateMachine.(SizedStateMachine)
	if !isSized {
		return 0, nil
	}
	var measured atomic.Int64
	err = g.host.runTask(g.context, func() error {
		byteCount, err := sized.MeasureStoredBytes(g.context)
		measured.Store(byteCount)
		return err
	})
	return measured.Load(), err
}
