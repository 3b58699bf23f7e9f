package legacy

import (
	"slices"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// A line of the feed without its position is a direct write. So that it undoes no replayed repair, a register
// remembers the writes that those have discarded, here or in the cluster that made them.

// hashWrite is a part of the store's format. value is nil if the payload is unknown, or if there is none.
func hashWrite(summary write, value *pb.RegisterValue) uint64 {
	return document.HashLegacyWrite(summary.version, summary.isRemoval, value.GetContent(), value.GetAcl())
}

func (r *registerState) addDiscardedWrite(discarded knownWrite) {
	r.discardedHashes = appendHash(r.discardedHashes, hashWrite(discarded.write, discarded.value))
}

// addReplayedHashes is for a repair that is new to the register.
func (r *registerState) addReplayedHashes(repair *pb.Repair) {
	r.repairHashes, r.discardedHashes = mergeHashes(r.repairHashes, repair.GetDiscardedHashes()), mergeHashes(r.discardedHashes, repair.GetDiscardedHashes())
}

// appendHash returns a copy with the last maxDiscardedHashes hashes.
func appendHash(hashes []uint64, added uint64) []uint64 {
	hashes = append(slices.Clip(hashes), added)
	return hashes[max(0, len(hashes)-maxDiscardedHashes):]
}

// mergeHashes is appendHash for each of added, without duplicates.
func mergeHashes(hashes, added []uint64) []uint64 {
	for _, hash := range added {
		hashes = appendHash(slices.DeleteFunc(slices.Clone(hashes), func(other uint64) bool { return other == hash }), hash)
	}
	return hashes
}

// repeatsDiscardedWrite is false for the register's next version, which a source that counts has to use, and
// for the first write after a reset.
func (r *registerState) repeatsDiscardedWrite(direct knownWrite) bool {
	version := r.getHighestVersion()
	return len(r.discardedHashes) > 0 && version != 0 && direct.version-version > 1 &&
		(slices.Contains(r.discardedHashes, hashWrite(direct.write, direct.value)) || slices.Contains(r.discardedHashes, hashWrite(direct.write, nil)))
}

// refuseDiscardedWrite does not acknowledge a removal, or a write that the source may have made.
func (r *registerState) refuseDiscardedWrite(direct knownWrite) *pb.WriteResult {
	result := &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_VERSION_CONFLICT, LostVersion: direct.version}
	if !direct.isRemoval && isImplausibleVersion(direct.version, r.getHighestVersion()) {
		result.Outcome = pb.Outcome_OUTCOME_SUPERSEDED
	}
	return result
}
