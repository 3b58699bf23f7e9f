package legacy

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// This file decides the writes in records of format versions 0 and 1.

// A past write is encoded as its version and its flags.
const pastWriteBytes = 8 + 1

// listWrites returns the past writes and then the current one.
func (r register) listWrites() []write {
	return append(decodePastWrites(nil, r.history.GetPastWrites()), r.write)
}

// origin places a replayed change among the repairs of its register. It is zero for a write of the source system.
type origin struct {
	repairCount   int64
	feedTimestamp uint64
}

func getOrigin(operation *pb.Operation, repair *pb.Repair) origin {
	return origin{repair.GetCount(), operation.FeedTimestamp}
}

func (o origin) precedesRepair(history *pb.RegisterHistory) bool {
	if o.repairCount != 0 {
		return o.repairCount < history.GetRepair().GetCount()
	}
	return o.feedTimestamp != 0 && o.feedTimestamp < history.GetMinFeedTimestamp()
}

// decision is the outcome of a write, and the register's history after it: the same pointer if it is unchanged.
type decision struct {
	outcome pb.Outcome
	history *pb.RegisterHistory
}

func (d decision) isApplied() bool { return d.outcome == pb.Outcome_OUTCOME_APPLIED }

func (r *Row) decideWrite(current register, incoming write, source origin, hasEqualPayload bool) decision {
	history := current.history
	if source.precedesRepair(history) {
		return decision{pb.Outcome_OUTCOME_SUPERSEDED, history}
	}
	incoming.isReplayed = source != origin{}
	outcome, pastWrites, isReplayed := current.resolveWrite(incoming, hasEqualPayload), history.GetPastWrites(), current.isReplayed
	if outcome == pb.Outcome_OUTCOME_VERSION_CONFLICT && history.GetPrecedesRepair() && source.repairCount != 0 {
		// A repair may use a version again.
		outcome = pb.Outcome_OUTCOME_APPLIED
	}
	precedesRepair := history.GetPrecedesRepair() && outcome != pb.Outcome_OUTCOME_APPLIED
	switch outcome {
	case pb.Outcome_OUTCOME_APPLIED:
		pastWrites, isReplayed = addPastWrite(pastWrites, current.write), incoming.isReplayed
	case pb.Outcome_OUTCOME_SUPERSEDED:
		pastWrites = addPastWrite(pastWrites, incoming)
	case pb.Outcome_OUTCOME_DUPLICATE:
		isReplayed = isReplayed && incoming.isReplayed
	}
	hasEqualFlags := isReplayed == history.GetIsReplayed() && precedesRepair == history.GetPrecedesRepair()
	if r.RecordVersion == 0 || hasEqualFlags && bytes.Equal(pastWrites, history.GetPastWrites()) {
		return decision{outcome, history}
	}
	return decision{outcome, &pb.RegisterHistory{
		PastWrites: pastWrites, IsReplayed: isReplayed, PrecedesRepair: precedesRepair,
		Repair: history.GetRepair(), MinFeedTimestamp: history.GetMinFeedTimestamp(),
	}}
}

// addPastWrite returns the encoding with added. Above maxPastWrites it drops the write that is nearest below
// another. So the highest is always kept, and so is the last one before each of the largest jumps in version.
func addPastWrite(encoded []byte, added write) []byte {
	if added.version == 0 {
		return encoded
	}
	writes := decodePastWrites(make([]write, 0, maxPastWrites+1), encoded)
	index, found := slices.BinarySearchFunc(writes, added, func(a, b write) int { return cmp.Compare(a.version, b.version) })
	if found {
		isReplayed := added.isReplayed && writes[index].isReplayed
		if added.isRemoval {
			writes[index] = added
		}
		writes[index].isReplayed = isReplayed
	} else {
		writes = slices.Insert(writes, index, added)
	}
	for len(writes) > maxPastWrites {
		dropped := 0
		for i := range maxPastWrites {
			if writes[i+1].version-writes[i].version < writes[dropped+1].version-writes[dropped].version {
				dropped = i
			}
		}
		writes = slices.Delete(writes, dropped, dropped+1)
	}
	return encodePastWrites(writes)
}

// decodePastWrites appends the writes to output, in the order of their versions.
func decodePastWrites(output []write, encoded []byte) []write {
	for ; len(encoded) >= pastWriteBytes; encoded = encoded[pastWriteBytes:] {
		output = append(output, write{
			version:   int64(binary.BigEndian.Uint64(encoded)),
			isRemoval: encoded[8]&removalFlag != 0, isReplayed: encoded[8]&replayedFlag != 0,
		})
	}
	return output
}

func encodePastWrites(writes []write) []byte {
	encoded := make([]byte, 0, len(writes)*pastWriteBytes)
	for _, past := range writes {
		encoded = append(binary.BigEndian.AppendUint64(encoded, uint64(past.version)), past.encodeFlags())
	}
	return encoded
}
