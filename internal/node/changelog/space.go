package changelog

import (
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/load/diskspace"
)

// spaceLevel says for which entries a disk has space.
type spaceLevel int32

const (
	spaceForAll    = spaceLevel(ClassBulk)
	spaceForEdits  = spaceLevel(ClassEdit)
	spaceForUrgent = spaceLevel(ClassUrgent)
	// spaceExhausted means that half of the reserve is used. The rest is kept for a majority that needs this node.
	spaceExhausted = spaceForUrgent + 1
)

func (l spaceLevel) allowsClass(class Class) bool { return min(l, spaceForUrgent) <= spaceLevel(class) }

func (h *Host) getSpaceLevel() spaceLevel { return spaceLevel(h.spaceLevel.Load()) }

// measureDiskSpace admits all classes on a filesystem that does not report its usage.
func (h *Host) measureDiskSpace() {
	level := spaceForAll
	switch usage, err := diskspace.Measure(h.config.FS, h.config.Directory); {
	case err != nil:
	case !usage.AllowsReplication():
		level = spaceExhausted
	case !usage.AllowsEdits():
		level = spaceForUrgent
	case usage.GetBuildBytes() == 0:
		level = spaceForEdits
	}
	if spaceLevel(h.spaceLevel.Swap(int32(level))) != level {
		h.wakeGroups(func(*Group) bool { return true }) // Leaders learn the level from heartbeat responses.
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

func (g *Group) hasMajorityWithSpace() bool {
	return hasMajority(g.state.Membership, func(voter uint64) bool {
		level, isActive := g.findSpaceLevel(memberID(voter))
		return isActive && level.allowsClass(ClassEdit)
	})
}

// checkDiskSpace refuses ClassBulk if any active member's disk is too full for it, and ClassEdit only
// if the others are no majority. The control group is exempt: its entries are small, and dropping a
// generation frees space.
func (g *Group) checkDiskSpace(class Class) error {
	if g.id == ControlGroupID || class == ClassUrgent || class == ClassEdit && g.hasMajorityWithSpace() {
		return nil
	}
	for _, member := range listMembers(g.state.Membership) {
		if level, isActive := g.findSpaceLevel(memberID(member)); isActive && !level.allowsClass(class) {
			return apierror.New(apierror.Overloaded, "the disk of node %d, which holds group %d, is full", memberID(member).getNodeID(), g.id)
		}
	}
	return nil
}

// isReplicationSuspended reports whether this leader sends neither entries nor snapshots to peer.
func (g *Group) isReplicationSuspended(peer *peerState) bool {
	return peer.space == spaceExhausted && g.isLeader() && g.id != ControlGroupID && g.hasMajorityWithSpace()
}
