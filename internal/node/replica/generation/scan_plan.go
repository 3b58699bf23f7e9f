package generation

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/load/pacer"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

const (
	// A partition is cut into about unitsPerPartition units, within these sizes. Larger units give
	// fewer segments; smaller ones spread over more cores and need less memory.
	unitsPerPartition = 8
	minUnitBytes      = 1 << 20
	maxUnitBytes      = 16 << 20
)

// unitID names a unit on every replica that planned from the same log record. Replicas that did not
// may disagree on what an ID holds, which only leaves more for them to index by themselves.
type unitID struct {
	firstOrgHash                uint64
	orgCount, piece, pieceCount uint32
}

func (id unitID) encode() *pb.UnitID {
	return &pb.UnitID{FirstOrgHash: id.firstOrgHash, OrgCount: id.orgCount, Piece: id.piece, PieceCount: id.pieceCount}
}

func decodeUnitID(encoded *pb.UnitID) unitID {
	return unitID{encoded.GetFirstOrgHash(), encoded.GetOrgCount(), encoded.GetPiece(), encoded.GetPieceCount()}
}

// unitPart is the documents of one organization in a unit, in the order of the store.
type unitPart struct {
	tracker  *tracker
	ordinals []catalog.Ordinal
}

func getCost(entry catalog.Entry) int64 { return int64(entry.TextBytes) + documentOverheadBytes }

// planUnits divides the documents of views that isIncluded selects. A large organization is cut by
// document hash; small ones share a unit.
func planUnits(views map[*tracker]*catalog.View, isIncluded func(*tracker, catalog.Ordinal, catalog.Entry) bool) (units []*unit) {
	type plannedDocument struct {
		hash    uint64
		ordinal catalog.Ordinal
		cost    uint32
	}
	var totalBytes int64
	for _, view := range views {
		totalBytes += view.Size.TextBytes + view.Size.DocumentCount*documentOverheadBytes
	}
	unitBytes := min(max(int64(1)<<bits.Len64(uint64(totalBytes/unitsPerPartition)), minUnitBytes), maxUnitBytes)

	var documents []plannedDocument
	var shared *unit
	var yielder pacer.Yielder
	for _, t := range slices.SortedFunc(maps.Keys(views), func(a, b *tracker) int { return cmp.Compare(a.org.Hash, b.org.Hash) }) {
		var orgBytes int64
		documents = documents[:0]
		for ordinal, entry := range views[t].GetEntries() {
			yielder.Yield()
			if isIncluded(t, ordinal, entry) {
				documents, orgBytes = append(documents, plannedDocument{entry.DocumentHash, ordinal, uint32(getCost(entry))}), orgBytes+getCost(entry)
			}
		}
		if len(documents) == 0 {
			continue
		}
		slices.SortFunc(documents, func(a, b plannedDocument) int { return cmp.Compare(a.hash, b.hash) })

		pieces := make([]*unit, (orgBytes+unitBytes-1)/unitBytes)
		if len(pieces) == 1 && shared != nil && shared.bytes+orgBytes <= unitBytes {
			pieces[0] = shared
		} else {
			for i := range pieces {
				pieces[i] = newUnit(unitID{firstOrgHash: t.org.Hash, piece: uint32(i), pieceCount: uint32(len(pieces))})
			}
			units = append(units, pieces...)
		}
		if len(pieces) == 1 && (shared == nil || pieces[0].bytes+orgBytes <= shared.bytes) {
			shared = pieces[0]
		}
		var offset int64
		for _, document := range documents {
			pieces[offset*int64(len(pieces))/orgBytes].addDocument(t, document.ordinal, int64(document.cost))
			offset += int64(document.cost)
			yielder.Yield()
		}
	}
	// The smallest go last, so that all workers finish together.
	slices.SortStableFunc(units, func(a, b *unit) int { return cmp.Compare(b.bytes, a.bytes) })
	return units
}

func (u *unit) addDocument(t *tracker, ordinal catalog.Ordinal, cost int64) {
	if len(u.parts) == 0 || u.parts[len(u.parts)-1].tracker != t {
		u.parts = append(u.parts, unitPart{tracker: t})
		u.id.orgCount++
	}
	last := &u.parts[len(u.parts)-1]
	last.ordinals = append(last.ordinals, ordinal)
	u.bytes += cost
}

// isMissing reports whether the index lacks the text of entry.
func (t *tracker) isMissing(ordinal catalog.Ordinal, entry catalog.Entry) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.isMissingLocked(ordinal, entry)
}

// countMissingBytes returns the cost of the part's current documents that the index lacks.
func (p unitPart) countMissingBytes() (count int64) {
	view := p.tracker.org.GetView()
	var yielder pacer.Yielder
	for _, ordinal := range p.ordinals {
		yielder.Yield()
		if entry := view.GetDocument(ordinal).Entry; entry.TextTimestamp != 0 && p.tracker.isMissing(ordinal, entry) {
			count += getCost(entry)
		}
	}
	return count
}

// isMostlyIndexed reports whether what the unit lacks is little enough to leave to a later pass.
func (u *unit) isMostlyIndexed() bool {
	var missingBytes int64
	for _, part := range u.parts {
		missingBytes += part.countMissingBytes()
	}
	return missingBytes <= u.bytes/2
}
