package store

import (
	"cmp"
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// The change of a register that may be stuck lists the writes that it supersedes, so that a copy decides a repair as its source would.

// listPastWrites returns the writes up to current, that of a change, unless all versions of the register are plausible.
func (r *registerState) listPastWrites(current knownWrite, isUpdate bool) []*pb.PastWrite {
	if !isImplausibleVersion(r.getHighestVersion(), slices.Concat(r.writes, r.updates).getLowestVersion()) {
		return nil
	}
	return slices.DeleteFunc(r.describeWrites(), func(past *pb.PastWrite) bool {
		isCurrent := past.MinVersion == current.version && past.IsRemoval == current.isRemoval && past.IsAttributeUpdate == isUpdate
		return isCurrent || past.Version > current.version || isUpdate && !past.IsAttributeUpdate
	})
}

func (r *registerState) describeWrites() (pastWrites []*pb.PastWrite) {
	for index, known := range slices.Concat(r.writes, r.updates) {
		// A repair stores its own write, which may be a delete, in place of the attribute updates that it may not know.
		isUpdate := index >= len(r.writes)
		pastWrites = append(pastWrites, &pb.PastWrite{Version: known.version, MinVersion: known.minVersion, IsRemoval: known.isRemoval && !isUpdate, IsAttributeUpdate: isUpdate})
	}
	return pastWrites
}

// addPastWrites skips the versions that lacked has discarded. It also skips a write that would be the highest, since none has a payload.
func (r *registerState) addPastWrites(change registerChange, lacked repairSet) {
	for _, past := range change.pastWrites {
		if lacked.containsVersion(past.Version) {
			continue
		}
		known := knownWrite{write: write{past.Version, past.IsRemoval, change.isReplayed}, minVersion: past.MinVersion, hasUnknownHistory: change.hasUnknownHistory}
		if past.IsAttributeUpdate && past.Version <= r.getHighestVersion() {
			r.updates = r.updates.addWrite(known)
		} else if !past.IsAttributeUpdate && compareWrites(known, r.writes.getHighest()) <= 0 {
			r.writes = r.writes.addWrite(known)
		}
	}
}

// getRepairTimestamp returns the position of the last repair, in the feed that brought it if there is one.
func (r *registerState) getRepairTimestamp() uint64 {
	return cmp.Or(r.repairFeedTimestamp, r.resetTimestamp)
}

// describeHistory returns the past writes for the change of the register's value or attribute update. It sets the
// original timestamp in repair.
func (r *registerState) describeHistory(repair *pb.Repair, isUpdate bool) []*pb.PastWrite {
	highest, visible := r.writes.getHighest(), r.getVisibleWrite()
	// Records before version 3 marked no write as concurrent.
	highest.isConcurrent = highest.isConcurrent || r.precedesRepair && !highest.isReplayed && len(r.repairs) == 1 && r.repairs.containsVersion(highest.version)
	if isUpdate {
		highest = r.updates.getHighest()
		visible = highest
	}
	if repair != nil {
		repair.OriginalTimestamp = r.getOriginalTimestamp(highest, highest.version != visible.version)
	}
	return r.listPastWrites(visible, isUpdate)
}
