package document

import "github.com/genswitch/genswitch/internal/base/pb"

// ConvertLegacyRepair returns the fences for the repairs of a release without epochs, or nil if the register, which has version, needs none.
func ConvertLegacyRepair(repair *pb.Repair, version int64) *pb.RepairState {
	var fences []*pb.Fence
	for _, interval := range repair.GetIntervals() {
		if interval.GetStuckVersion() <= version {
			continue
		}
		fence := &pb.Fence{Version: interval.StuckVersion, ValueHash: InvalidContentHash}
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
