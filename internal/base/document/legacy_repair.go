package document

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// HashLegacyWrite returns the element of pb.Repair.DiscardedHashes for a write. content and acl may be nil.
func HashLegacyWrite(version int64, isRemoval bool, content *pb.Content, acl *pb.ACL) uint64 {
	return xxh3.Hash(fmt.Appendf(nil, "%d %t %x %x %x %x %x",
		version, isRemoval, content.GetTextDigest(), content.GetAttributes(), acl.GetAllow(), acl.GetDeny(), acl.GetListsDigest()))
}

// ConvertLegacyRepair returns the fences for the repairs of a release without epochs, or nil if the register, which has version, needs none.
// A fence gets the HashLegacyWrite of its mistake if each later repair discarded one write. A hash of another version matches no write.
func ConvertLegacyRepair(repair *pb.Repair, version int64) *pb.RepairState {
	var fences []*pb.Fence
	for index, interval := range repair.GetIntervals() {
		if interval.GetStuckVersion() <= version {
			continue
		}
		fence := &pb.Fence{Version: interval.StuckVersion, ValueHash: InvalidContentHash}
		if hashIndex := index + len(repair.DiscardedHashes) - len(repair.Intervals); hashIndex >= 0 {
			fence.ValueHash = repair.DiscardedHashes[hashIndex]
		}
		// With an unknown history, the interval's start was a guess.
		if interval.MinUnknownVersion == 0 && version < interval.MinStuckVersion && interval.MinStuckVersion < interval.StuckVersion {
			fence.MinVersion = interval.MinStuckVersion
		}
		fences = append(fences, fence)
	}
	if fences == nil || version == 0 {
		return nil
	}
	return &pb.RepairState{Epoch: uint64(max(repair.Count, 1)), Fences: fences}
}
