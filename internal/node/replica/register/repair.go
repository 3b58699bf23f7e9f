package register

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// maxFenceCount bounds the size of a register. A further repair first joins two fences, or in record version 4 drops the oldest.
const maxFenceCount = 64

// IsClosed is Register.IsClosed for the register that has repair, which may be nil.
func IsClosed(repair *pb.RepairState) bool {
	return repair != nil && (repair.IsRepairing || repair.RefusedVersion != 0)
}

// copyRepair replaces r.Repair by a copy, which the caller changes at timestamp.
func (r *Register) copyRepair(timestamp uint64) *pb.RepairState {
	r.Repair, r.Timestamp = cmp.Or(r.Repair.CloneVT(), &pb.RepairState{}), timestamp
	return r.Repair
}

func (r *Register) hasFence(version int64) bool {
	return slices.ContainsFunc(r.Repair.GetFences(), func(fence *pb.Fence) bool {
		return cmp.Or(fence.MinVersion, fence.Version) <= version && version <= fence.Version
	})
}

// findFence returns nil if none of fences ends at stuckVersion.
func findFence(fences []*pb.Fence, stuckVersion int64) *pb.Fence {
	for _, fence := range slices.Backward(fences) {
		if fence.Version == stuckVersion {
			return fence
		}
	}
	return nil
}

// isFenced reports whether a repair has discarded version, and the sender, who has named epoch, may not know that.
func (r *Register) isFenced(version int64, epoch uint64) bool {
	return epoch != r.Repair.GetEpoch() && r.hasFence(version)
}

// hashValue hashes value without its version. The result is stored in pb.Fence.
func hashValue(value *Value) uint64 {
	if !value.IsPresent {
		return 0
	}
	hash := document.HashContent(value.TextDigest, value.Attributes)
	if value.ACL == nil {
		return hash
	}
	for _, names := range [...][]string{value.ACL.GetAllow(), value.ACL.GetDeny()} {
		for _, name := range names {
			hash = xxh3.HashStringSeed(name, hash)
		}
		hash = xxh3.HashSeed(value.ACL.GetListsDigest(), hash)
	}
	for _, section := range value.ACL.GetSections() {
		encoded, _ := section.MarshalVT() // It fails only for a buffer that is too small.
		hash = xxh3.HashSeed(encoded, hash)
	}
	return hash
}

// hasDiscarded reports whether a repair has discarded this very write.
func (r *Register) hasDiscarded(version int64, valueHash uint64) bool {
	return slices.ContainsFunc(r.Repair.GetFences(), func(fence *pb.Fence) bool {
		// A removal supersedes any other value of its version, so it may have overwritten this one. The present value revokes nothing.
		return fence.Version == version && (fence.ValueHash == valueHash || fence.ValueHash == 0 && valueHash == hashValue(&r.Value))
	})
}

// beginRepair starts the next epoch. It discards stuck if that has operation.StuckVersion, and otherwise only changes the range of that fence, or adds it.
func (r *Register) beginRepair(operation *pb.Operation, stuck Value, begin *write) pb.Outcome {
	version, minVersion := operation.StuckVersion, operation.MinStuckVersion
	if minVersion == version {
		minVersion = 0
	}
	fence := findFence(r.Repair.GetFences(), version)
	isAdded := fence == nil && operation.AddsFence && !containsVersion(operation, stuck.Version)
	switch epoch := r.Repair.GetEpoch(); {
	case operation.Epoch+1 == epoch && r.Repair.GetIsRepairing() && (version == 0 || fence != nil && fence.MinVersion == minVersion):
		return duplicate
	case operation.Epoch != epoch:
		return epochConflict
	case version != 0 && version != stuck.Version && !isAdded && (fence == nil || fence.MinVersion == minVersion):
		return versionConflict
	case version != stuck.Version && containsVersion(operation, stuck.Version) && !r.hasFence(stuck.Version) && !begin.isVersion4:
		return versionConflict // The wider fence would keep a value that it declares a mistake.
	}
	repair := r.copyRepair(begin.timestamp)
	if version != 0 && (version == stuck.Version || isAdded) && len(repair.Fences) >= maxFenceCount && !begin.isVersion4 {
		repair.Fences = joinNearestFences(repair.Fences)
	}
	// The completing write is read from the source after this point, so it includes a refused revocation.
	repair.Epoch, repair.Token, repair.IsRepairing, repair.RefusedVersion = repair.Epoch+1, begin.timestamp, true, 0
	switch {
	case version == 0:
	case version == stuck.Version:
		r.Value, repair.Fences = Value{}, appendFence(repair.Fences, &pb.Fence{Version: version, MinVersion: minVersion, ValueHash: hashValue(&stuck)})
	case isAdded:
		repair.Fences = appendFence(repair.Fences, &pb.Fence{Version: version, MinVersion: minVersion, ValueHash: document.InvalidContentHash})
	default:
		findFence(repair.Fences, version).MinVersion = minVersion
	}
	return applied
}

// containsVersion reports whether version is in the range that begin fences.
func containsVersion(begin *pb.Operation, version int64) bool {
	return cmp.Or(begin.MinStuckVersion, begin.StuckVersion) <= version && version <= begin.StuckVersion
}

func appendFence(fences []*pb.Fence, added *pb.Fence) []*pb.Fence {
	return append(fences[max(0, len(fences)+1-maxFenceCount):], added)
}

// joinNearestFences replaces the two fences with the fewest versions between them by one that covers both. It modifies fences.
func joinNearestFences(fences []*pb.Fence) []*pb.Fence {
	getMinVersion := func(fence *pb.Fence) int64 { return cmp.Or(fence.MinVersion, fence.Version) }
	slices.SortStableFunc(fences, func(a, b *pb.Fence) int { return cmp.Compare(a.Version, b.Version) })
	getGap := func(index int) int64 { return getMinVersion(fences[index+1]) - fences[index].Version }
	nearest := 0
	for index := range len(fences) - 1 {
		if getGap(index) < getGap(nearest) {
			nearest = index
		}
	}
	if upper := fences[nearest+1]; getMinVersion(fences[nearest]) < getMinVersion(upper) {
		upper.MinVersion = getMinVersion(fences[nearest])
	}
	return slices.Delete(fences, nearest, nearest+1)
}

// beginContentRepair also covers the attribute update and the bounds, since they hold versions of the content.
func (s *State) beginContentRepair(operation *pb.Operation, begin *write) pb.Outcome {
	stuck, version := s.Content.Value, operation.StuckVersion
	switch version {
	case stuck.Version:
	case s.Attributes.Version:
		stuck = s.Attributes.Value
	case s.Bounds.AwaitedVersion, s.Bounds.AwaitedAttributesVersion:
		stuck = Value{Version: version, IsPresent: true}
	default:
		if containsVersion(operation, s.Attributes.Version) {
			stuck = s.Attributes.Value
		}
	}
	outcome := s.Content.beginRepair(operation, stuck, begin)
	if outcome != applied {
		return outcome
	}
	// The completing write is at least as new as every correct version that is awaited now.
	s.Bounds.AwaitedVersion, s.Bounds.AwaitedAttributesVersion = 0, 0
	if version != 0 && version == stuck.Version {
		if s.Attributes = (Register{}); containsVersion(operation, s.Bounds.ExactTextVersion) {
			s.Bounds.ExactTextVersion = 1
		}
	} else if s.Attributes.Version != 0 && !begin.isVersion4 {
		// A reader of the feed discards the update of the earlier epoch, so the feed repeats it.
		s.Attributes.Timestamp = begin.timestamp - 1
	}
	return outcome
}
