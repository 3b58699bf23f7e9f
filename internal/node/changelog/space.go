package changelog

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/load/diskspace"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

// spaceMonitor follows the free space of a node's disk.
type spaceMonitor struct {
	host  *Host
	level atomic.Int32
	// buildBytes is the result of diskspace.Usage.GetBuildBytes.
	buildBytes atomic.Uint64
	// erasureBytes is the argument of ReserveSpaceForErasures.
	erasureBytes atomic.Uint64
	// mutex keeps an earlier measurement from replacing a later one. It precedes Group.mutex.
	mutex sync.Mutex
}

// spaceLimiter refuses and withholds the entries of a group for which its members have no disk space.
type spaceLimiter struct {
	group *Group
	// isSuspended means that the leader sends this replica no entries.
	isSuspended bool
	// refusedSnapshotIndex is the index of the last snapshot for which the disk had no space.
	refusedSnapshotIndex uint64
}

func (m *spaceMonitor) getSpaceLevel() diskspace.Level { return diskspace.Level(m.level.Load()) }

// ReserveSpaceForErasures makes CheckPermissionSpace count the last byteCount of free space as used.
func (h *Host) ReserveSpaceForErasures(byteCount uint64) {
	if h.space.erasureBytes.Swap(byteCount) != byteCount {
		h.space.measureDiskSpace()
	}
}

// measureDiskSpace admits all classes on a filesystem that does not report its usage.
func (m *spaceMonitor) measureDiskSpace() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	level := diskspace.LevelAll
	if usage, err := diskspace.Measure(m.host.config.FS, m.host.config.Directory); err == nil {
		level = usage.GetLevel(m.erasureBytes.Load())
		m.buildBytes.Store(usage.GetBuildBytes())
	}
	if diskspace.Level(m.level.Swap(int32(level))) != level {
		// Leaders learn the level from heartbeat responses.
		m.host.wakeGroups(func(*Group) bool { return true })
	}
}

// findSpaceLevel returns false for a member that has been silent for an election timeout.
func (s *spaceLimiter) findSpaceLevel(member memberID) (level diskspace.Level, isActive bool) {
	g := s.group
	if member == g.memberID {
		return g.host.space.getSpaceLevel(), true
	}
	peer := g.getPeer(member)
	// Followers send each other no Raft messages, so a new leader has not heard from them yet.
	return peer.health.Space, g.tick-max(peer.contactTick, g.roleChangeTick) < g.timing.ElectionTicks
}

func (s *spaceLimiter) hasMajorityWithSpace() bool { return s.hasMajorityWithin(diskspace.LevelEdits) }

func (s *spaceLimiter) hasMajorityWithin(maxLevel diskspace.Level) bool {
	return raftgroup.HasMajority(s.group.state.Membership, func(voter uint64) bool {
		level, isActive := s.findSpaceLevel(memberID(voter))
		return isActive && level <= maxLevel
	})
}

// checkDiskSpace refuses ClassBulk if any active member's disk is too full for it, and ClassEdit only
// if the others are no majority. The control group is exempt: its entries are small, and dropping a
// generation frees space.
func (s *spaceLimiter) checkDiskSpace(class Class) error {
	if s.group.id == ControlGroupID || class == ClassUrgent || class == ClassEdit && s.hasMajorityWithSpace() {
		return nil
	}
	if class == ClassEdit {
		return s.checkSpaceLevels(diskspace.LevelEdits)
	}
	return s.checkSpaceLevels(diskspace.LevelAll)
}

// CheckPermissionSpace must precede the proposal of a client's writes in ClassUrgent, except erasures.
func (g *Group) CheckPermissionSpace() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case !g.isLeader():
	case !g.space.hasMajorityWithin(diskspace.LevelExhausted):
		return g.space.checkSpaceLevels(diskspace.LevelExhausted)
	case g.host.space.getSpaceLevel() == diskspace.LevelErasures:
		// This leader yields to that majority, and the router retries until then.
		return apierror.New(apierror.ReplicaNotReady, "the disk of node %d, which leads group %d, is full", g.memberID.GetNodeID(), g.id)
	}
	return nil
}

// checkSpaceLevels returns an error if an active member is above maxLevel.
func (s *spaceLimiter) checkSpaceLevels(maxLevel diskspace.Level) error {
	for _, member := range raftgroup.ListMembers(s.group.state.Membership) {
		if level, isActive := s.findSpaceLevel(memberID(member)); isActive && level > maxLevel {
			return apierror.New(apierror.Overloaded, "the disk of node %d, which holds group %d, is full", memberID(member).GetNodeID(), s.group.id)
		}
	}
	return nil
}

// isReplicationSuspended reports whether this leader sends neither entries nor snapshots to peer.
func (s *spaceLimiter) isReplicationSuspended(peer *peerState) bool {
	return peer.health.Space >= diskspace.LevelExhausted && s.group.isLeader() && s.group.id != ControlGroupID &&
		(s.hasMajorityWithSpace() || peer.health.Space == diskspace.LevelErasures && s.hasMajorityWithin(diskspace.LevelExhausted))
}

func (s *spaceLimiter) needsRefusedSnapshot() bool {
	return s.group.state.CommitIndex < s.refusedSnapshotIndex
}

// LacksSpace reports whether the disk is too full for replication, or for the snapshot that this replica needs.
func (g *Group) LacksSpace() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.host.space.getSpaceLevel() >= diskspace.LevelExhausted || g.space.needsRefusedSnapshot()
}

// IsSuspended reports whether this replica receives no entries for lack of disk space: its leader withholds them, or
// they follow a snapshot that does not fit.
func (g *Group) IsSuspended() (isSuspended bool) {
	g.update(func() { isSuspended = (g.space.isSuspended || g.space.needsRefusedSnapshot()) && !g.isLeader() })
	return isSuspended
}

// SizedStateMachine is a StateMachine whose Restore frees the previous state before it needs that space.
type SizedStateMachine interface {
	// MeasureStoredBytes is called concurrently with the other methods.
	MeasureStoredBytes(ctx context.Context) (int64, error)
}

// claimRestoreSpace is called as the file of snapshot grows. The restore needs fileBytes again, less what it frees.
// It must be called without mutex, and releaseRestoreSpace must follow.
func (s *spaceLimiter) claimRestoreSpace(snapshot *incomingSnapshot, fileBytes int64) (err error) {
	g := s.group
	defer func() { s.recordRefusal(snapshot, err) }()
	if !g.host.space.getSpaceLevel().AllowsEdits() {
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

// checkStagingSpace returns an error unless byteCount more of snapshot fits on the disk. It must be called without mutex.
func (s *spaceLimiter) checkStagingSpace(snapshot *incomingSnapshot, byteCount int64) error {
	isAllowed, tracker := diskspace.Usage.AllowsEdits, s.group.host.restoreSpace
	if byteCount < snapshotSyncBytes && snapshot.fetchedBytes.Load() < snapshotSyncBytes {
		isAllowed = diskspace.Usage.AllowsReplication // The log would bring as much.
	}
	err := tracker.ClaimSpace(byteCount, isAllowed)
	if err == nil {
		tracker.ReleaseSpace(byteCount)
		return nil
	}
	err = apierror.New(apierror.Overloaded, "a snapshot needs %d more bytes: %v", byteCount, err)
	s.recordRefusal(snapshot, err)
	return err
}

func (s *spaceLimiter) recordRefusal(snapshot *incomingSnapshot, err error) {
	if apierror.HasCode(err, apierror.Overloaded) {
		s.group.update(func() { s.refusedSnapshotIndex = snapshot.header.LastIndex })
	}
}

func (s *spaceLimiter) releaseRestoreSpace(snapshot *incomingSnapshot) {
	s.group.host.restoreSpace.ReleaseSpace(snapshot.claimedBytes.Swap(0))
}

// measureStoredBytes runs on a goroutine that Close waits for, since the state machine is closed afterwards.
func (s *spaceLimiter) measureStoredBytes() (byteCount int64, err error) {
	g := s.group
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
