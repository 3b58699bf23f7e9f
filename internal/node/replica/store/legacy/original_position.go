package legacy

import "slices"

// A write that outlasts a replayed repair moves behind it in the feed. If it may be a mistake, its change has an original
// timestamp: without that, it would seem to follow the repair, and win by version in the cluster that made it.

// placeholderTimestamp is the original timestamp of the removal that getVisibleWrite returns in place of a lost value.
const placeholderTimestamp = 1

func (r *registerState) markConcurrentWrites(added repairSet) {
	for _, writes := range [...]writeList{r.writes, r.updates} {
		for i, known := range writes {
			writes[i].isConcurrent = known.isConcurrent || !known.isReplayed && added.containsVersion(known.version)
		}
	}
}

// hasConcurrentMistake reports whether added, which a change of version has brought, has left an implausible write of its intervals in effect.
func (r *registerState) hasConcurrentMistake(added repairSet, version int64) bool {
	return slices.ContainsFunc([]knownWrite{r.writes.getHighest(), r.updates.getHighest()}, func(current knownWrite) bool {
		return current.isConcurrent && added.containsVersion(current.version) && isImplausibleVersion(current.version, version)
	})
}

// hasDiscardedRemoval reports whether the register's value is a concurrent removal above version, and is among discardedHashes.
// It stays in effect, since a correct removal of that version has the same hash.
func (r *registerState) hasDiscardedRemoval(discardedHashes []uint64, version int64) bool {
	current := r.writes.getHighest()
	return current.isConcurrent && current.isRemoval && current.version > version && slices.Contains(discardedHashes, hashWrite(current.write, nil))
}

func (c registerChange) isPlaceholder() bool {
	return c.isRemoval && c.repair.GetOriginalTimestamp() == placeholderTimestamp
}

// getWrittenVersion returns the version of the change, or for a placeholder that of the lost write.
func (c registerChange) getWrittenVersion() int64 {
	if c.isPlaceholder() {
		return max(c.version, c.version+1)
	}
	return c.version
}

// hasConcurrentOrigin reports whether the change has an original timestamp for another reason than that its repairs may omit it.
func (c registerChange) hasConcurrentOrigin(repairs repairSet) bool {
	version := c.getWrittenVersion()
	return c.repair.GetOriginalTimestamp() != 0 && (repairs.containsVersion(version) || !repairs.mayOmitMistake(version))
}

// mayUndoRepair reports whether change is concurrent with a repair that the register did not get from the same feed. As in
// mayBeStuck, a plausible removal is taken to be correct if the register's value is in the intervals too.
func (r *registerState) mayUndoRepair(change registerChange) bool {
	if !change.isConcurrent || !r.repairs.containsVersion(change.getWrittenVersion()) {
		return false
	}
	version := r.writes.getHighest().version
	// In a copy, the change that brings the repair which spared it may well follow the earlier repairs.
	bringsItsRepair := decodeRepairs(change.repair).subtractRepairs(r.repairs).containsVersion(change.getWrittenVersion())
	if bringsItsRepair && r.repairFeedTimestamp != 0 && !isImplausibleVersion(change.version, r.getHighestVersion()) {
		return false
	}
	isCorrectRemoval := change.isRemoval && r.repairs.containsVersion(version) && !r.isConcurrentMistake(change)
	return change.isPlaceholder() || !r.hasRepairFromSameFeed(change) && !isCorrectRemoval
}

// hasRepairFromSameFeed reports whether the last repair came from a position between the reset and the concurrent change.
// A document has two changes there, its content and its attribute update.
func (r *registerState) hasRepairFromSameFeed(change registerChange) bool {
	return change.isConcurrent && change.repair.OriginalTimestamp < r.repairFeedTimestamp && r.repairFeedTimestamp < change.feedTimestamp
}

// isConcurrentMistake reports whether the version of a concurrent change is evidence of a mistake.
func (r *registerState) isConcurrentMistake(change registerChange) bool {
	return change.isConcurrent && (r.repairs.hasStuckVersion(change.version) || isImplausibleVersion(change.version, r.writes.getHighest().version))
}

// isPlausibleRemoval reports whether change applies although it may be a mistake.
func (r *registerState) isPlausibleRemoval(change registerChange) bool {
	return r.isSafeRemoval(change.knownWrite) && !change.isPlaceholder() && !r.isConcurrentMistake(change)
}
