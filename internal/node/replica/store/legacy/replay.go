package legacy

import (
	"math"
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// Every change in the feed carries the repairs of its register. A replayed write is void if its version is in the interval
// of a repair that it lacks, and all others compete by version, so the changes of one history commute. A replayed repair
// discards no direct write: its author has never seen those.

func (r *registerState) replayChange(change registerChange) *pb.WriteResult {
	result := &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_SUPERSEDED, LostVersion: r.applyPendingReset(change.knownWrite)}
	lowestVersion := r.writes.getLowestVersion()
	repairs, doubtfulVersion := decodeRepairs(change.repair), int64(0)
	if change.repair == nil {
		repairs, doubtfulVersion = r.inferRepairs(change)
	}
	added, lacked := repairs.subtractRepairs(r.repairs), r.repairs.subtractRepairs(repairs)
	change.isConcurrent = change.hasConcurrentOrigin(repairs)
	mayUndoRepair, followsItsContent := r.mayUndoRepair(change), change.isUpdate && r.hasRepairFromSameFeed(change)
	previousVersion, previousRepairTimestamp, previousHashes := r.writes.getHighest().version, r.getRepairTimestamp(), r.repairHashes
	if len(added) > 0 {
		for _, current := range [...]knownWrite{r.writes.getHighest(), r.updates.getHighest()} {
			isDirect := !current.isReplayed && !current.hasUnknownOrigin
			if change.feedTimestamp != 0 && isDirect && current.version > change.version && added.hasStuckVersion(current.version) {
				return &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_REPAIR_REQUIRED, Version: current.version}
			}
		}
		result.LostVersion = max(result.LostVersion, r.addRepairs(repairs, change.knownWrite, math.MaxUint64))
		r.addReplayedHashes(change.repair)
	}
	if originalTimestamp := change.repair.GetOriginalTimestamp(); originalTimestamp != 0 {
		// The write has only survived the repairs that may omit it.
		change.feedTimestamp = originalTimestamp
		lacked = append(lacked, slices.DeleteFunc(repairs, func(repair repairInterval) bool { return !repair.mayOmitMistake(change.version) })...)
	}
	repairTimestamp := r.getRepairTimestamp()
	competingVersion := r.writes.getHighest().version
	if change.isUpdate {
		competingVersion = r.getHighestVersion()
	}
	// A value that precedes the repair too is no better founded than such a survivor.
	isDoubted := change.repair.GetOriginalTimestamp() == 0 || !r.precedesRepair && !followsItsContent
	isNearStuck := isDoubted && lacked.isNearStuckVersion(change.version, competingVersion)
	canWin := change.version > competingVersion || change.isRemoval && compareWrites(change.knownWrite, r.writes.getHighest()) > 0
	mayBeMistake := isNearStuck || competingVersion != 0 && canWin && (mayUndoRepair || isDoubted && mayBeForgottenMistake(change.knownWrite, lacked, repairTimestamp))
	if mayBeMistake && !lacked.containsVersion(change.version) {
		doubtfulVersion = competingVersion
	}
	// A repair may use a version again, so between different payloads of one version the later repair wins.
	switch {
	case lacked.containsVersion(change.version):
		if len(added) > 0 && r.recordVersion >= minPastWritesRecordVersion {
			// addRepairs has set repairTimestamp to the change's own position, which is not that of lacked.
			repairTimestamp = min(repairTimestamp, previousRepairTimestamp)
			// A void change does not replace the value that its repairs have discarded.
			if r.writes.getHighest().version < previousVersion && !added.hasStuckVersion(previousVersion) {
				result.LostVersion = max(result.LostVersion, previousVersion)
			}
		}
		if mayBeCorrect(change.knownWrite, lacked, repairTimestamp) {
			result.LostVersion = max(result.LostVersion, change.version)
		}
	case mayBeMistake && !r.isPlausibleRemoval(change), isNearStuck && change.feedTimestamp < repairTimestamp:
		doubtfulVersion = change.getWrittenVersion()
	case len(added) > 0 || len(lacked) == 0 && r.precedesRepair:
		result.Outcome = r.mergeChange(change, pb.Outcome_OUTCOME_APPLIED)
	case len(lacked) > 0:
		result.Outcome = r.mergeChange(change, pb.Outcome_OUTCOME_SUPERSEDED)
	default:
		result.Outcome = r.mergeChange(change, pb.Outcome_OUTCOME_VERSION_CONFLICT)
	}
	if !change.isUpdate && result.Outcome != pb.Outcome_OUTCOME_SUPERSEDED {
		r.precedesRepair = (len(lacked) > 0 || change.isConcurrent) && (r.precedesRepair || result.Outcome == pb.Outcome_OUTCOME_APPLIED)
		if version := change.removedVersion; version != 0 && !lacked.containsVersion(version) {
			removal := write{version: version, isRemoval: true, isReplayed: true}
			r.writes = r.writes.addWrite(knownWrite{write: removal, minVersion: version, feedTimestamp: change.feedTimestamp, hasUnknownHistory: change.hasUnknownHistory})
		}
	}
	r.addPastWrites(change, lacked)
	// A higher attribute update does not replace the text of a lost put.
	if result.LostVersion <= r.writes.getHighest().version {
		result.LostVersion = 0
	}
	if r.mayBeMissingContent(lowestVersion) {
		doubtfulVersion = max(doubtfulVersion, lowestVersion)
	}
	result.LostVersion = max(result.LostVersion, doubtfulVersion)
	if result.Outcome == pb.Outcome_OUTCOME_SUPERSEDED && r.mayBeStuck(repairs, change.knownWrite) || r.hasConcurrentMistake(added, change.version) {
		result.LostVersion = max(result.LostVersion, change.version)
	}
	if len(added) > 0 && r.hasDiscardedRemoval(change.repair.GetDiscardedHashes(), change.version) {
		result.LostVersion = max(result.LostVersion, change.version)
	} else if r.hasDiscardedRemoval(previousHashes, previousVersion) {
		result.LostVersion = max(result.LostVersion, previousVersion)
	}
	// An attribute update, or a change from before a repair, can precede the value that replaces a lost write of the same feed.
	if lost := r.getLostWrite(); !lost.isReplayed || !change.isUpdate && (len(lacked) == 0 || len(added) > 0) {
		result.LostVersion = max(result.LostVersion, lost.version)
	}
	return result
}

// mayBeCorrect reports whether a write that repairs have voided may belong to another history instead of the
// mistake: it may be direct or was made after repairTimestamp, and no repair has its very version.
func mayBeCorrect(voided knownWrite, repairs repairSet, repairTimestamp uint64) bool {
	return (voided.hasUnknownOrigin || voided.feedTimestamp > repairTimestamp) && !repairs.hasStuckVersion(voided.version)
}

// mayBeStuck reports whether a write above change may be the mistake of repairs, which have spared it. A direct removal is taken
// to be correct if change is in their intervals too.
func (r *registerState) mayBeStuck(repairs repairSet, change knownWrite) bool {
	return r.precedesRepair && slices.ContainsFunc([]knownWrite{r.writes.getHighest(), r.updates.getHighest()}, func(current knownWrite) bool {
		mayBeDirectMistake := (!current.isReplayed || current.isConcurrent) && repairs.containsVersion(current.version) &&
			(!current.isRemoval || current.hasUnknownOrigin || !repairs.containsVersion(change.version))
		return compareWrites(current, change) > 0 &&
			(mayBeDirectMistake || mayBeForgottenMistake(current, repairs, change.feedTimestamp) || repairs.isNearStuckVersion(current.version, change.version))
	})
}

// getLostWrite returns a write that would be visible if its payload were stored, or the zero value.
func (r *registerState) getLostWrite() write {
	current, update := r.writes.getHighest(), r.updates.getHighest()
	switch {
	case update.version > current.version && update.value == nil:
		return update.write
	case r.hasLostValue():
		return current.write
	default:
		return write{}
	}
}

// replayReset applies a reset, whose version is a repair count.
func (r *registerState) replayReset(operation *pb.Operation) *pb.WriteResult {
	repairs, count := decodeRepairs(operation.Repair), r.repairs.getCount()
	if operation.Repair == nil {
		repairs = repairSet{newReset(operation.Version)}
	}
	// The change of a register's value applies the repairs atomically. A repair that spares some versions always leaves a value.
	hasValue := operation.Repair.GetHasValue() || operation.Repair.GetMaxVersion() > 0
	reset := knownWrite{feedTimestamp: operation.FeedTimestamp}
	isDirect := operation.Repair == nil && operation.FeedTimestamp == 0
	result := &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_APPLIED, Version: max(count, operation.Version)}
	switch {
	case hasValue || isDirect && operation.Version <= count || len(repairs.subtractRepairs(r.repairs)) == 0:
		if operation.Repair == nil && !isDirect {
			r.learnResetPosition(operation)
		}
		if result.Outcome = pb.Outcome_OUTCOME_DUPLICATE; operation.Version < count {
			result.Outcome = pb.Outcome_OUTCOME_SUPERSEDED
		}
		return result
	case operation.Repair == nil && !isDirect:
		result.LostVersion = r.replayUnmarkedReset(operation)
	default:
		result.LostVersion = r.addRepairs(repairs, reset, math.MaxUint64)
		r.addReplayedHashes(operation.Repair)
	}
	result.LostVersion = max(result.LostVersion, r.getLostWrite().version)
	return result
}

// addRepairs adds the repairs that change carries. In the intervals of the new ones, it discards the writes that were
// replayed with a position up to maxFeedTimestamp. A relay that drops positions has turned the mistake into a direct write,
// so a change without one discards those too. The result is the highest discarded version that may be correct.
func (r *registerState) addRepairs(repairs repairSet, change knownWrite, maxFeedTimestamp uint64) (lostVersion int64) {
	added, feedTimestamp := repairs.subtractRepairs(r.repairs), change.feedTimestamp
	var stuckFeedTimestamp uint64
	for _, known := range slices.Concat(r.writes, r.updates) {
		if added.containsVersion(known.version) {
			stuckFeedTimestamp = max(stuckFeedTimestamp, known.feedTimestamp)
		}
	}
	isVoid := func(known knownWrite) bool {
		isReplayed := known.isReplayed && known.feedTimestamp <= maxFeedTimestamp || isReplayOfInvalidatedWrite(known, added, change.version)
		// A feed has a lower mistake only before the stuck write.
		isEarlierMistake := known.isReplayed && known.feedTimestamp < stuckFeedTimestamp && added.isNearStuckVersion(known.version, 0)
		if !added.containsVersion(known.version) && !isEarlierMistake || feedTimestamp != 0 && !isReplayed {
			return false
		}
		if feedTimestamp != 0 && mayBeCorrect(known, added, feedTimestamp) {
			lostVersion = max(lostVersion, known.version)
			if !isImplausibleVersion(known.version, change.version) {
				// The remedy for lostVersion is to send this write again, so it gets no discarded hash.
				return true
			}
		}
		if isDirectReset := feedTimestamp == 0 && change.version == 0; !isDirectReset {
			r.addDiscardedWrite(known)
		}
		return true
	}
	r.writes, r.updates = slices.DeleteFunc(r.writes, isVoid), slices.DeleteFunc(r.updates, isVoid)
	if r.recordVersion >= minPastWritesRecordVersion {
		r.markConcurrentWrites(added)
	}
	if r.repairs = r.repairs.mergeRepairs(repairs...); slices.ContainsFunc(added, repairInterval.isReset) {
		r.minFeedTimestamp = 0
	}
	if pending := (repairSet{newReset(r.pendingReset.GetCount())}); len(pending.subtractRepairs(r.repairs)) == 0 {
		r.pendingReset = nil
	}
	r.repairFeedTimestamp = feedTimestamp
	// What remains moves behind the reset in the feed.
	r.hasNewValue, r.hasNewUpdate, r.hasNewRepairs, r.precedesRepair = true, true, true, true
	return lostVersion
}
