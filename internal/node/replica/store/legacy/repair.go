package legacy

import (
	"cmp"
	"math"
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// A repair replaces a register's value by one with a lower version. It discards only versions that its operator has named,
// from min_stuck_version to stuck_version, and is refused if it could undo another acknowledged write. planRemoval has the exception.

func (r *registerState) repairRegister(operation *pb.Operation, change registerChange, fenceTimestamp uint64) *pb.WriteResult {
	version, stuckVersion := r.getHighestVersion(), operation.StuckVersion
	switch {
	case version == change.version,
		change.version < version && version < stuckVersion && r.writes.getHighest().isRemoval && r.repairs.containsVersion(stuckVersion):
		// A retry. The first attempt has applied its write, or a later removal in its place.
		return &pb.WriteResult{Outcome: r.mergeChange(change, pb.Outcome_OUTCOME_VERSION_CONFLICT)}
	case version != stuckVersion:
		return &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_VERSION_CONFLICT, Version: version}
	case r.isFenced(stuckVersion, fenceTimestamp):
		return &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_FENCED}
	}
	r.addPastWrites(change, nil)
	plan := r.planRepair(change.knownWrite, operation.MinStuckVersion)
	if plan.isRefused && operation.MinStuckVersion == 0 && r.recordVersion >= minPastWritesRecordVersion {
		plan = r.planRemoval(change.knownWrite)
	}
	if plan.isRefused {
		return r.describeRefusal(change.knownWrite)
	}
	result, winner := &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_APPLIED, LostVersion: plan.lostVersion}, change.knownWrite
	if removal := plan.writes.getHighest(); compareWrites(removal, winner) > 0 {
		removal.isReplayed = false
		result.Outcome, winner = pb.Outcome_OUTCOME_SUPERSEDED, removal
	}
	r.writes, r.updates = plan.writes.addWrite(change.knownWrite).setHighest(winner), plan.updates
	r.repairs = r.repairs.mergeRepairs(repairInterval{min(r.repairs.getCount(), math.MaxInt64-1) + 1, plan.minDiscardedVersion, stuckVersion, plan.minUnknownVersion})
	if r.recordVersion >= minPastWritesRecordVersion {
		r.repairHashes = mergeHashes(r.repairHashes, plan.discardedHashes)
	}
	r.hasNewValue, r.hasNewRepairs, r.precedesRepair, r.repairFeedTimestamp = true, true, false, 0
	return result
}

// repairPlan is what remains of a register after a repair, before its write is added.
type repairPlan struct {
	writes, updates writeList
	// minDiscardedVersion can be above min_stuck_version. The narrower the interval, the fewer replayed writes it voids.
	minDiscardedVersion int64
	minUnknownVersion   int64
	discardedHashes     []uint64
	// lostVersion is the highest discarded version that the request has not named, or 0.
	lostVersion int64
	isRefused   bool
}

// planRepair is for a repair of the highest version. minStuckVersion is 0 if the request has none.
func (r *registerState) planRepair(value knownWrite, minStuckVersion int64) repairPlan {
	stuckVersion := r.getHighestVersion()
	plan, minVersion := repairPlan{minDiscardedVersion: stuckVersion}, cmp.Or(minStuckVersion, stuckVersion)
	// By naming a version as a refusal does, the operator accepts that the repair may undo an unknown write.
	acceptsUnknownHistory := minStuckVersion == value.version ||
		slices.ContainsFunc(slices.Concat(r.writes, r.updates), func(known knownWrite) bool { return known.minVersion == minStuckVersion })
	var hasStuckRemoval, hasOtherStuckWrite bool
	listRemaining := func(writes writeList) (remaining writeList) {
		for _, known := range writes {
			if known.version == stuckVersion {
				hasStuckRemoval, hasOtherStuckWrite = hasStuckRemoval || known.isRemoval, hasOtherStuckWrite || !known.isRemoval
			} else if known.version < minVersion || r.isSafeRemoval(known) {
				remaining = remaining.addWrite(known)
				continue
			}
			plan.discardedHashes = append(plan.discardedHashes, hashWrite(known.write, known.value))
			plan.minDiscardedVersion = min(plan.minDiscardedVersion, max(known.minVersion, minVersion))
			if known.hasUnknownHistory {
				// Older backups may have the unknown writes. A plausible one below minVersion may be a correct write of another cluster.
				plan.isRefused, plan.minDiscardedVersion = plan.isRefused || !acceptsUnknownHistory, min(minVersion, getMinImplausibleVersion(value.version))
				if minVersion > value.version {
					plan.minUnknownVersion = value.version
				}
				remaining = remaining.addWrite(knownWrite{write: value.write, minVersion: value.version, hasUnknownHistory: true})
			}
			if known.minVersion < minVersion {
				// Merged writes remain below the interval.
				plan.isRefused = plan.isRefused || minVersion > value.version
				remaining = remaining.addWrite(knownWrite{write: value.write, minVersion: known.minVersion})
			}
		}
		return remaining
	}
	plan.writes, plan.updates = listRemaining(r.writes), listRemaining(r.updates)
	highest := plan.writes.getHighest()
	plan.isRefused = plan.isRefused || minStuckVersion == 0 && hasStuckRemoval && hasOtherStuckWrite ||
		compareWrites(highest, value) > 0 && !r.isSafeRemoval(highest) || plan.updates.getHighest().version > max(highest.version, value.version)
	return plan
}

// planRemoval is for a repair without min_stuck_version whose value a known removal supersedes. Every interval ends in that
// removal, and a refusal would leave the document readable, so it is refused only if a plausible write may follow the removal.
func (r *registerState) planRemoval(value knownWrite) repairPlan {
	var removal knownWrite
	for _, known := range r.writes {
		if r.isSafeRemoval(known) {
			removal = known
		}
	}
	stuckVersion := r.getHighestVersion()
	if compareWrites(removal, value) <= 0 || removal.version == stuckVersion {
		return repairPlan{isRefused: true}
	}
	minStuckVersion, lostVersion := stuckVersion, int64(0)
	for _, known := range slices.Concat(r.writes, r.updates) {
		if known.version <= removal.version || known.minVersion == stuckVersion {
			continue
		}
		if !isImplausibleVersion(known.minVersion, removal.version) {
			return repairPlan{isRefused: true}
		}
		minStuckVersion, lostVersion = min(minStuckVersion, known.minVersion), max(lostVersion, known.version)
	}
	plan := r.planRepair(value, minStuckVersion)
	if plan.lostVersion = lostVersion; plan.minUnknownVersion != 0 {
		// No operator has accepted the unknown history, so a repair of the removal must ask for that.
		removal.hasUnknownHistory = true
		plan.writes = plan.writes.addWrite(removal)
	}
	return plan
}

func (r *registerState) describeRefusal(value knownWrite) *pb.WriteResult {
	result := &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_REPAIR_OUTDATED, Version: r.getHighestVersion(), MinStuckVersion: value.version}
	for _, known := range slices.Concat(r.writes, r.updates) {
		if known.version >= value.version {
			result.KnownVersions = append(result.KnownVersions, known.version)
		}
		if known.minVersion > result.MinStuckVersion && !r.planRepair(value, known.minVersion).isRefused {
			result.MinStuckVersion = known.minVersion
		}
	}
	slices.Sort(result.KnownVersions)
	return result
}
