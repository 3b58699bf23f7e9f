package legacy

import (
	"cmp"
	"math"
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// repairInterval is the inclusive range of versions that a register's repair number count discarded.
type repairInterval struct {
	count, minVersion, stuckVersion int64
	// minUnknownVersion, if nonzero, means that older backups may have mistakes from it to minVersion, which the register did not know.
	minUnknownVersion int64
}

// newReset returns the repair that discards every version.
func newReset(count int64) repairInterval { return repairInterval{count, 1, math.MaxInt64, 0} }

func (r repairInterval) isReset() bool { return r == newReset(r.count) }

func (r repairInterval) containsVersion(version int64) bool {
	return r.minVersion <= version && version <= r.stuckVersion
}

// mayOmitMistake reports whether r has record format version 1 or an unknown history, and version is below its interval.
// Such an interval omits the mistakes that its register did not know.
func (r repairInterval) mayOmitMistake(version int64) bool {
	isUnknown := r.minUnknownVersion != 0 && version >= r.minUnknownVersion
	return (isUnknown || r.stuckVersion == math.MaxInt64) && version < r.minVersion
}

// coversRepair reports whether r corrected the mistake of other, and not before it. Two clusters may name different
// intervals for one mistake.
func (r repairInterval) coversRepair(other repairInterval) bool {
	return r.count >= other.count && r.containsVersion(other.stuckVersion)
}

// includesRepair reports whether other is redundant in a set that has r.
func (r repairInterval) includesRepair(other repairInterval) bool {
	return r.coversRepair(other) && r.minVersion <= other.minVersion && (r.minUnknownVersion != 0 || other.minUnknownVersion == 0)
}

// repairSet is the repairs of a register, or those that preceded a replayed change. It is immutable.
type repairSet []repairInterval

func decodeRepairs(encoded *pb.Repair) (repairs repairSet) {
	if encoded != nil && len(encoded.Intervals) == 0 {
		return repairSet{{encoded.Count, min(encoded.MaxVersion, math.MaxInt64-1) + 1, math.MaxInt64, 0}}
	}
	for _, interval := range encoded.GetIntervals() {
		repairs = append(repairs, repairInterval{interval.Count, interval.MinStuckVersion, cmp.Or(interval.StuckVersion, math.MaxInt64), interval.MinUnknownVersion})
	}
	return repairs
}

func (s repairSet) encodeRepairs() *pb.Repair {
	if len(s) == 0 {
		return nil
	}
	encoded := &pb.Repair{Count: s.getCount(), MaxVersion: math.MaxInt64}
	for _, repair := range s {
		interval := &pb.RepairInterval{Count: repair.count, MinStuckVersion: repair.minVersion, MinUnknownVersion: repair.minUnknownVersion}
		if repair.stuckVersion != math.MaxInt64 {
			interval.StuckVersion = repair.stuckVersion
		}
		if encoded.MaxVersion = min(encoded.MaxVersion, repair.minVersion-1); len(s) > 1 || interval.StuckVersion != 0 {
			encoded.Intervals = append(encoded.Intervals, interval)
		}
	}
	return encoded
}

func (s repairSet) getCount() (count int64) {
	for _, repair := range s {
		count = max(count, repair.count)
	}
	return count
}

func (s repairSet) containsVersion(version int64) bool {
	return slices.ContainsFunc(s, func(repair repairInterval) bool { return repair.containsVersion(version) })
}

func (s repairSet) hasStuckVersion(version int64) bool {
	return slices.ContainsFunc(s, func(repair repairInterval) bool { return repair.stuckVersion == version })
}

func (s repairSet) mayOmitMistake(version int64) bool {
	return slices.ContainsFunc(s, func(repair repairInterval) bool { return repair.mayOmitMistake(version) })
}

// isNearStuckVersion reports whether version is below the interval of a repair with an unknown history, and is nearer
// to its stuck version than to the successor of the repair's write, or of correctVersion if that is higher.
func (s repairSet) isNearStuckVersion(version, correctVersion int64) bool {
	return slices.ContainsFunc(s, func(repair repairInterval) bool {
		return repair.minUnknownVersion != 0 && version < repair.minVersion &&
			repair.stuckVersion-version < version-max(correctVersion, repair.minUnknownVersion)-1
	})
}

// subtractRepairs returns the repairs of s that none of others covers.
func (s repairSet) subtractRepairs(others repairSet) repairSet {
	return slices.DeleteFunc(slices.Clone(s), func(repair repairInterval) bool {
		return slices.ContainsFunc(others, func(other repairInterval) bool { return other.coversRepair(repair) })
	})
}

// mergeRepairs returns the union, by ascending minVersion. Above maxRepairIntervals it joins the nearest two.
func (s repairSet) mergeRepairs(others ...repairInterval) repairSet {
	union := slices.Clone(s)
	for _, added := range others {
		if !slices.ContainsFunc(union, func(repair repairInterval) bool { return repair.includesRepair(added) }) {
			union = append(slices.DeleteFunc(union, added.includesRepair), added)
		}
	}
	slices.SortFunc(union, func(a, b repairInterval) int {
		return cmp.Or(cmp.Compare(a.minVersion, b.minVersion), cmp.Compare(a.count, b.count))
	})
	if len(union) <= maxRepairIntervals {
		return union
	}
	lower, upper := union[0], union[1]
	for i, next := range union[1:] {
		if next.minVersion-union[i].stuckVersion < upper.minVersion-lower.stuckVersion {
			lower, upper = union[i], next
		}
	}
	return union.mergeRepairs(repairInterval{
		max(lower.count, upper.count), lower.minVersion, max(lower.stuckVersion, upper.stuckVersion),
		min(cmp.Or(lower.minUnknownVersion, upper.minUnknownVersion), lower.minVersion),
	})
}
