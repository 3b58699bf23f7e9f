package register

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// maxFenceCount bounds the size of a register. A further repair drops its oldest fence.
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

// findFence returns nil if no repair has discarded version.
func (r *Register) findFence(version int64) *pb.Fence {
	for _, fence := range r.Repair.GetFences() {
		if fence.Version == version {
			return fence
		}
	}
	return nil
}

// isFenced reports whether a repair has discarded version, and the sender, who has named epoch, may not know that.
func (r *Register) isFenced(version int64, epoch uint64) bool {
	return epoch != r.Repair.GetEpoch() && r.findFence(version) != nil
}

// hashValue hashes value without its version. The result is stored in pb.Fence.
func hashValue(value *Value) uint64 {
	if !value.IsPresent {
		return 0
	}
	hash := xxh3.HashSeed(value.Attributes, xxh3.Hash(value.TextDigest))
	for _, names := range [...][]string{value.ACL.GetAllow(), value.ACL.GetDeny()} {
		for _, name := range names {
			hash = xxh3.HashStringSeed(name, hash)
		}
		hash = xxh3.HashSeed(value.ACL.GetListsDigest(), hash)
	}
	return hash
}

// hasDiscarded reports whether a repair has discarded this very value.
func (r *Register) hasDiscarded(value *Value) bool {
	return slices.ContainsFunc(r.Repair.GetFences(), (&pb.Fence{Version: value.Version, ValueHash: hashValue(value)}).EqualVT)
}

// recordRefusal closes the register after its fence has refused a possible revocation. A repetition of a discarded write does
// not close it, or a delayed attempt of the mistake would undo the repair.
func (r *Register) recordRefusal(refused *write) {
	if !r.hasDiscarded(&refused.Value) && refused.Version > r.Repair.RefusedVersion {
		r.copyRepair(refused.timestamp).RefusedVersion = refused.Version
	}
}

// beginRepair starts the next epoch. stuck is the value to discard, unless operation.StuckVersion is 0.
func (r *Register) beginRepair(operation *pb.Operation, stuck Value, timestamp uint64) pb.Outcome {
	discardsValue := operation.StuckVersion != 0
	switch epoch := r.Repair.GetEpoch(); {
	case operation.Epoch+1 == epoch && r.Repair.GetIsRepairing() && (!discardsValue || r.findFence(operation.StuckVersion) != nil):
		return duplicate
	case operation.Epoch != epoch:
		return epochConflict
	case discardsValue && operation.StuckVersion != stuck.Version:
		return versionConflict
	}
	repair := r.copyRepair(timestamp)
	// The completing write is read from the source after this point, so it includes a refused revocation.
	repair.Epoch, repair.Token, repair.IsRepairing, repair.RefusedVersion = repair.Epoch+1, timestamp, true, 0
	if discardsValue {
		kept := repair.Fences[max(0, len(repair.Fences)+1-maxFenceCount):]
		r.Value, repair.Fences = Value{}, append(kept, &pb.Fence{Version: stuck.Version, ValueHash: hashValue(&stuck)})
	}
	return applied
}

// beginContentRepair also covers the attribute update and the bounds, since they hold versions of the content.
func (s *State) beginContentRepair(operation *pb.Operation, timestamp uint64) pb.Outcome {
	stuck, version := s.Content.Value, operation.StuckVersion
	switch version {
	case stuck.Version:
	case s.Attributes.Version:
		stuck = s.Attributes.Value
	case s.Bounds.AwaitedVersion, s.Bounds.AwaitedAttributesVersion:
		stuck = Value{Version: version, IsPresent: true}
	}
	outcome := s.Content.beginRepair(operation, stuck, timestamp)
	if outcome != applied {
		return outcome
	}
	// The completing write is at least as new as every correct version that is awaited now.
	s.Bounds.AwaitedVersion, s.Bounds.AwaitedAttributesVersion = 0, 0
	if version != 0 {
		if s.Attributes = (Register{}); s.Bounds.ExactTextVersion == version {
			s.Bounds.ExactTextVersion = 1
		}
	}
	return outcome
}
