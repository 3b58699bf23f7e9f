package legacy

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store/textfile"
)

const (
	maxPastWrites      = 3
	removalFlag        = 1
	replayedFlag       = 2
	unknownOriginFlag  = 4
	unknownHistoryFlag = 8
	concurrentFlag     = 16
)

// knownWrite is an acknowledged write that a register remembers.
type knownWrite struct {
	write
	// compactWrites has merged other writes, from minVersion upward, into this one.
	minVersion int64
	// hasUnknownHistory means that a feed or a legacy record may have omitted writes of any lower version.
	hasUnknownHistory bool
	// feedTimestamp is that of the latest position with which the write was replayed.
	feedTimestamp uint64
	// hasUnknownOrigin is set for a direct write of a legacy record. Release 0.1.0 did not mark replayed writes.
	hasUnknownOrigin bool
	// isConcurrent means that a replayed repair has spared it, here or in the source of its feed, as a direct write inside the interval.
	isConcurrent bool
	// value is nil for a removal, a membership, and a payload that is no longer stored.
	value *pb.RegisterValue
}

// compareWrites orders by version, and a removal after another write.
func compareWrites(a, b knownWrite) int {
	return cmp.Or(cmp.Compare(a.version, b.version), cmp.Compare(a.encodeFlags()&removalFlag, b.encodeFlags()&removalFlag))
}

func (w write) encodeFlags() (flags byte) {
	if w.isRemoval {
		flags |= removalFlag
	}
	if w.isReplayed {
		flags |= replayedFlag
	}
	return flags
}

// writeList is the writes of a register in the order of compareWrites.
type writeList []knownWrite

// getHighest returns a removal of version 0 for an unwritten register.
func (l writeList) getHighest() knownWrite {
	if len(l) == 0 {
		return knownWrite{write: write{isRemoval: true}}
	}
	return l[len(l)-1]
}

// getLowestVersion returns 0 for an unwritten register.
func (l writeList) getLowestVersion() int64 {
	if len(l) == 0 {
		return 0
	}
	return slices.MinFunc(l, func(a, b knownWrite) int { return cmp.Compare(a.minVersion, b.minVersion) }).minVersion
}

// getHighestDirect returns the zero value if all writes are replayed.
func (l writeList) getHighestDirect() knownWrite {
	for _, known := range slices.Backward(l) {
		if !known.isReplayed {
			return known
		}
	}
	return knownWrite{}
}

// addWrite modifies l. An equal write keeps its value, if it has one.
func (l writeList) addWrite(added knownWrite) writeList {
	index, found := slices.BinarySearchFunc(l, added, compareWrites)
	if !found {
		return slices.Insert(l, index, added)
	}
	known := &l[index]
	known.hasUnknownOrigin = known.hasUnknownOrigin && added.isReplayed
	known.hasUnknownHistory = known.hasUnknownHistory || added.hasUnknownHistory
	known.isReplayed, known.value = known.isReplayed && added.isReplayed, cmp.Or(known.value, added.value)
	known.minVersion, known.feedTimestamp = min(known.minVersion, added.minVersion), max(known.feedTimestamp, added.feedTimestamp)
	return l
}

// setHighest is addWrite for a write that becomes the register's value.
func (l writeList) setHighest(added knownWrite) writeList {
	l = slices.DeleteFunc(l, func(known knownWrite) bool { return compareWrites(known, added) > 0 }).addWrite(added)
	l[len(l)-1].value, l[len(l)-1].isConcurrent = added.value, added.isConcurrent
	return l
}

// canMergeInto reports whether the range of upper may stand for w. A replayed repair discards only replayed writes, and
// a repair can apply only a removal that it knows.
func (w knownWrite) canMergeInto(upper knownWrite) bool {
	return w.isReplayed == upper.isReplayed && (!w.isRemoval || upper.isRemoval)
}

// measureDistance returns the ratio of upper to lower if they have different units, or else 0, and then their difference.
func measureDistance(lower, upper knownWrite, recordVersion uint32) []int64 {
	var unitRatio int64
	if recordVersion >= minPastWritesRecordVersion && isImplausibleVersion(upper.version, lower.version) {
		unitRatio = upper.version / lower.version
	}
	return []int64{unitRatio, upper.version - lower.version}
}

// compactWrites modifies l to have maxPastWrites besides the highest write, by merging the nearest two into a range.
// One more remains if no two can merge.
func (l writeList) compactWrites(recordVersion uint32) writeList {
	for len(l) > maxPastWrites+1 {
		var lower, upper int
		for j := range len(l) - 1 {
			for i := j - 1; i >= 0; i-- {
				if l[i].canMergeInto(l[j]) && (upper == 0 ||
					slices.Compare(measureDistance(l[i], l[j], recordVersion), measureDistance(l[lower], l[upper], recordVersion)) < 0) {
					lower, upper = i, j
				}
			}
		}
		if upper == 0 {
			break
		}
		l[upper].minVersion, l[upper].feedTimestamp = min(l[upper].minVersion, l[lower].minVersion), max(l[upper].feedTimestamp, l[lower].feedTimestamp)
		l[upper].hasUnknownOrigin = l[upper].hasUnknownOrigin && l[lower].hasUnknownOrigin
		l[upper].hasUnknownHistory = l[upper].hasUnknownHistory || l[lower].hasUnknownHistory
		l = slices.Delete(l, lower, lower+1)
	}
	return l
}

func (l writeList) encodeWrites() []byte {
	encoded := make([]byte, 0, 24*len(l))
	for _, known := range l {
		flags := uint64(known.encodeFlags())
		if known.hasUnknownOrigin {
			flags |= unknownOriginFlag
		}
		if known.hasUnknownHistory {
			flags |= unknownHistoryFlag
		}
		if known.isConcurrent {
			flags |= concurrentFlag
		}
		for _, field := range [...]uint64{uint64(known.version), uint64(known.version - known.minVersion), flags, known.feedTimestamp} {
			encoded = binary.AppendUvarint(encoded, field)
		}
	}
	return encoded
}

func decodeWrites(encoded []byte) (writeList, error) {
	writes := make(writeList, 0, maxPastWrites+2)
	for len(encoded) > 0 {
		var version, width, flags, feedTimestamp uint64
		for _, field := range [...]*uint64{&version, &width, &flags, &feedTimestamp} {
			var byteCount int
			if *field, byteCount = binary.Uvarint(encoded); byteCount <= 0 {
				return nil, fmt.Errorf("%w: truncated list of a register's writes", textfile.ErrCorrupt)
			}
			encoded = encoded[byteCount:]
		}
		writes = append(writes, knownWrite{
			write: write{int64(version), flags&removalFlag != 0, flags&replayedFlag != 0}, minVersion: int64(version - width), feedTimestamp: feedTimestamp,
			hasUnknownOrigin: flags&unknownOriginFlag != 0, hasUnknownHistory: flags&unknownHistoryFlag != 0, isConcurrent: flags&concurrentFlag != 0,
		})
	}
	return writes, nil
}

// convertLegacyWrites is for a register that only legacy records have written. Those forgot writes, of any version.
func convertLegacyWrites(stored register) (writes writeList) {
	for _, past := range decodePastWrites(nil, stored.history.GetPastWrites()) {
		writes = append(writes, newLegacyWrite(past))
	}
	if isPlaceholder := stored.version < writes.getHighest().version; stored.version == 0 || isPlaceholder {
		return writes
	}
	return writes.setHighest(newLegacyWrite(stored.write))
}

func newLegacyWrite(summary write) knownWrite {
	return knownWrite{write: summary, minVersion: summary.version, hasUnknownHistory: true, hasUnknownOrigin: !summary.isReplayed}
}
