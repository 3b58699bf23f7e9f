package legacy

import (
	"math"
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// Release 0.1.0 marked neither the writes that it replayed, nor the changes that followed a repair. Where that leaves
// a replay undecidable, the register keeps its value unless the versions are evidence, and the result has a lost version.

const minTimestampVersion, minUnitRatio int64 = 1e9, 100

// isImplausibleVersion reports whether version has another unit than correctVersion, such as a timestamp instead of a
// counter, or milliseconds instead of seconds.
func isImplausibleVersion(version, correctVersion int64) bool {
	return correctVersion != 0 && version >= minTimestampVersion && version/minUnitRatio >= correctVersion
}

// getMinImplausibleVersion returns math.MaxInt64 if no version is implausible.
func getMinImplausibleVersion(correctVersion int64) int64 {
	if !isImplausibleVersion(math.MaxInt64, correctVersion) {
		return math.MaxInt64
	}
	return max(minTimestampVersion, correctVersion*minUnitRatio)
}

// isReplayOfInvalidatedWrite decides whether a write of unknown origin in the intervals of repairs counts as replayed. version is
// that of the change that carries them.
func isReplayOfInvalidatedWrite(known knownWrite, repairs repairSet, version int64) bool {
	return known.hasUnknownOrigin && (repairs.hasStuckVersion(known.version) || !known.isRemoval && isImplausibleVersion(known.version, version))
}

// replayUnmarkedReset returns the lost version. The reset stays pending until its value arrives if it would remove a
// member, who may be denied, or if only the value's version can tell whether a write of unknown origin is the mistake.
func (r *registerState) replayUnmarkedReset(reset *pb.Operation) (lostVersion int64) {
	if reset.Version > r.pendingReset.GetCount() {
		r.pendingReset = &pb.StoredReset{Count: reset.Version, Timestamp: reset.FeedTimestamp}
	}
	value := knownWrite{feedTimestamp: r.pendingReset.Timestamp}
	isMember := r.id.resetKind == resetMember && r.writes.getHighest().isReplayed && !r.writes.getHighest().isRemoval
	if index := slices.IndexFunc(r.writes, func(known knownWrite) bool { return known.feedTimestamp > value.feedTimestamp }); index >= 0 {
		value = r.writes[index]
	} else if isMember || slices.ContainsFunc(r.writes, func(known knownWrite) bool { return known.hasUnknownOrigin }) {
		return reset.Version
	}
	if lostVersion = r.applyPendingReset(value); r.mayBeStuck(r.repairs, value) {
		return value.version
	} else if current := r.writes.getHighest(); current.isReplayed && current.minVersion < current.version {
		// A write from after the reset may have been merged into a mistake.
		return current.minVersion
	}
	return lostVersion
}

// applyPendingReset does nothing unless value follows that reset. It returns the lost version.
func (r *registerState) applyPendingReset(value knownWrite) (lostVersion int64) {
	if reset := r.pendingReset; reset != nil && value.feedTimestamp >= reset.Timestamp {
		value.feedTimestamp = reset.Timestamp
		lostVersion = r.addRepairs(repairSet{newReset(reset.Count)}, value, reset.Timestamp)
		r.minFeedTimestamp = reset.Timestamp
	}
	return lostVersion
}

// mayBeForgottenMistake reports whether a replayed write precedes repairTimestamp, and repairs may omit it.
func mayBeForgottenMistake(known knownWrite, repairs repairSet, repairTimestamp uint64) bool {
	return known.isReplayed && known.feedTimestamp < repairTimestamp && repairs.mayOmitMistake(known.version)
}

// hasLocalResetPosition reports whether release 0.1.0 applied the last reset. If it replayed that, minFeedTimestamp is too late.
func (r *registerState) hasLocalResetPosition() bool {
	return r.minFeedTimestamp != 0 && r.minFeedTimestamp == r.resetTimestamp && r.repairFeedTimestamp == 0
}

// detectOwnRepair recognizes that this cluster made the repair of release 0.1.0: its value directly follows the reset
// in positions, or operation is that very reset. The register then has every unmarked change that follows it.
func (r *registerState) detectOwnRepair(operation *pb.Operation, positions [3]uint64) {
	if r.hasLocalResetPosition() && (slices.Contains(positions[:], r.resetTimestamp+1) || isReset(operation) && operation.FeedTimestamp == r.resetTimestamp) {
		r.repairFeedTimestamp = r.resetTimestamp
	}
}

// learnResetPosition is for an unmarked reset that the register may have without its position in that feed.
func (r *registerState) learnResetPosition(reset *pb.Operation) {
	isUnknown := r.minFeedTimestamp == 0 || r.hasLocalResetPosition() && reset.FeedTimestamp < r.minFeedTimestamp
	if isUnknown && slices.Contains(r.repairs, newReset(reset.Version)) {
		r.minFeedTimestamp = reset.FeedTimestamp
	}
}

// mayBeMissingContent reports whether a write that a reset voids may be the content to which the register's attribute update belongs.
func (r *registerState) mayBeMissingContent(voidedVersion int64) bool {
	return len(r.writes) == 0 && voidedVersion < r.updates.getHighest().version && slices.ContainsFunc(r.repairs, repairInterval.isReset)
}

// inferRepairs returns the resets that precede a change without repairs. doubtfulVersion, if nonzero, is that of
// the change or of the register's value: whichever then loses, although it may be correct.
func (r *registerState) inferRepairs(change registerChange) (resets repairSet, doubtfulVersion int64) {
	resets = slices.DeleteFunc(slices.Clone(r.repairs), func(repair repairInterval) bool { return !repair.isReset() })
	switch {
	case len(resets) == 0 || change.isUpdate:
		return nil, 0
	case r.minFeedTimestamp == 0 || r.minFeedTimestamp == math.MaxUint64:
		if r.mayBeMissingContent(change.version) {
			return nil, change.version
		}
		return nil, 0
	}
	current, followsReset := r.writes.getHighest(), change.feedTimestamp >= r.minFeedTimestamp
	canWin := compareWrites(change.knownWrite, current) > 0 && !r.repairs.subtractRepairs(resets).containsVersion(change.version)
	isImplausible, mayBeReplayed := isImplausibleVersion(change.version, current.version), current.isReplayed || current.hasUnknownOrigin
	// A copy that was restored from before the repair has given the mistake a later position.
	isFromSameFeed := current.version == 0 || !isImplausible && r.minFeedTimestamp != r.resetTimestamp && (mayBeReplayed || r.precedesRepair)
	switch {
	case followsReset && (!canWin || isFromSameFeed):
		return resets, 0
	case !followsReset && (!canWin || isImplausible || !r.hasLocalResetPosition()):
		return nil, 0
	case r.isSafeRemoval(change.knownWrite) && !followsReset && change.version-current.version == 1 && mayBeReplayed && len(r.writes) == 1:
		// A mistake skips versions, and this removal skips none. Only release 0.1.0 has written the register since the reset.
		return resets, 0
	case r.isSafeRemoval(change.knownWrite) && !current.isRemoval && followsReset && !isImplausible:
		return resets, current.version
	default:
		return nil, change.version
	}
}
