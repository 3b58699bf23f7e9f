package generation

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/load/pressure"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

const (
	// A partition is cut into about unitsPerPartition units, within these sizes. Larger units give
	// fewer segments; smaller ones spread over more cores and need less memory.
	unitsPerPartition = 8
	minUnitBytes      = 1 << 20
	maxUnitBytes      = 16 << 20
	// A partition with work for unitsPerPartition such pieces cuts its organizations into pieces of about largePieceBytes.
	// Larger ones cost more for each byte to build, and are searched no faster.
	largePieceBytes = 32 << 20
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

// unitPart is the documents of one organization in a unit.
type unitPart struct {
	orgIndex *orgIndex
	ordinals []catalog.Ordinal
}

func getCost(entry catalog.Entry) int64 { return int64(entry.TextBytes) + documentOverheadBytes }

// plannedOrg is the documents of one organization that a pass indexes.
type plannedOrg struct {
	unitPart
	view  *catalog.View
	bytes int64
}

func getTotalCost(size catalog.Size) int64 {
	return size.TextBytes + size.DocumentCount*documentOverheadBytes
}

// listDocuments returns all documents of view.
func (o *orgIndex) listDocuments(view *catalog.View) plannedOrg {
	planned := plannedOrg{unitPart{o, make([]catalog.Ordinal, 0, view.Size.DocumentCount)}, view, getTotalCost(view.Size)}
	for ordinal := range view.GetOrdinalCount() {
		if _, textTimestamp := view.GetIdentity(ordinal); textTimestamp != 0 {
			planned.ordinals = append(planned.ordinals, ordinal)
		}
	}
	return planned
}

// listMissingDocuments may be called only before the first round.
func (o *orgIndex) listMissingDocuments() plannedOrg {
	o.mutex.Lock()
	view, missing := o.takeMissingLocked()
	o.mutex.Unlock()
	planned := plannedOrg{unitPart: unitPart{orgIndex: o}, view: view}
	for _, ordinal := range missing {
		if entry := view.GetDocument(ordinal).Entry; entry.TextTimestamp != 0 {
			planned.ordinals, planned.bytes = append(planned.ordinals, ordinal), planned.bytes+getCost(entry)
		}
	}
	return planned
}

// planUnits cuts each large organization by document hash, and lets small ones share a unit.
func planUnits(orgs []plannedOrg) (units []*unit) {
	var totalBytes int64
	for _, planned := range orgs {
		totalBytes += planned.bytes
	}
	unitBytes := min(max(int64(1)<<bits.Len64(uint64(totalBytes/unitsPerPartition)), minUnitBytes), maxUnitBytes)
	pieceBytes := unitBytes
	if totalBytes >= unitsPerPartition*largePieceBytes {
		pieceBytes = largePieceBytes
	}
	slices.SortFunc(orgs, func(a, b plannedOrg) int { return cmp.Compare(a.orgIndex.org.Hash, b.orgIndex.org.Hash) })
	var shared *unit
	for _, planned := range orgs {
		if planned.bytes > unitBytes/2 {
			units = append(units, planned.cutPieces(max(1, int((planned.bytes+pieceBytes*2/3)/pieceBytes)))...)
		} else if len(planned.ordinals) > 0 {
			if shared == nil || shared.bytes+planned.bytes > unitBytes {
				shared = newUnit(unitID{firstOrgHash: planned.orgIndex.org.Hash})
				units = append(units, shared)
			}
			shared.addPart(planned.unitPart, planned.bytes)
		}
	}
	// The smallest go last, so that all workers finish together.
	slices.SortStableFunc(units, func(a, b *unit) int { return cmp.Compare(b.bytes, a.bytes) })
	return units
}

// cutPieces divides the range of the documents' hashes evenly. That needs no sort, and the pieces do not
// depend on ordinals, which differ between replicas.
func (p plannedOrg) cutPieces(pieceCount int) (units []*unit) {
	var yielder pressure.Yielder
	minHash, maxHash := uint64(math.MaxUint64), uint64(0)
	for _, ordinal := range p.ordinals {
		hash, _ := p.view.GetIdentity(ordinal)
		minHash, maxHash = min(minHash, hash), max(maxHash, hash)
	}
	pieces := make([][]catalog.Ordinal, pieceCount)
	width := max((maxHash-minHash)/uint64(pieceCount), 1)
	for _, ordinal := range p.ordinals {
		yielder.Yield()
		hash, _ := p.view.GetIdentity(ordinal)
		piece := &pieces[min(int((hash-minHash)/width), pieceCount-1)]
		*piece = append(*piece, ordinal)
	}
	for i, ordinals := range pieces {
		if len(ordinals) > 0 {
			piece := newUnit(unitID{firstOrgHash: p.orgIndex.org.Hash, piece: uint32(i), pieceCount: uint32(pieceCount)})
			piece.addPart(unitPart{p.orgIndex, ordinals}, p.bytes/int64(len(p.ordinals))*int64(len(ordinals)))
			units = append(units, piece)
		}
	}
	return units
}

func (u *unit) addPart(part unitPart, cost int64) {
	u.parts, u.bytes = append(u.parts, part), u.bytes+cost
	u.id.orgCount++
}

// appendTextKeys appends the keys of the part's current texts, in the order of the store, and subtracts their
// cost from freeBytes. It stops when that is used up.
func (p unitPart) appendTextKeys(keys []store.TextKey, freeBytes *int64) []store.TextKey {
	view, start := p.orgIndex.org.GetView(), len(keys)
	for _, ordinal := range p.ordinals {
		if entry := view.GetDocument(ordinal).Entry; entry.TextTimestamp != 0 && *freeBytes > 0 {
			keys = append(keys, view.GetTextKey(entry))
			*freeBytes -= getCost(entry)
		}
	}
	slices.SortFunc(keys[start:], func(a, b store.TextKey) int { return cmp.Compare(a.Key.DocumentHash, b.Key.DocumentHash) })
	return keys
}

// isMissing reports whether the index lacks the text of entry.
func (o *orgIndex) isMissing(ordinal catalog.Ordinal, entry catalog.Entry) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.isMissingLocked(ordinal, entry.TextTimestamp)
}

// countMissingBytes returns the cost of the part's current documents that the index lacks.
func (p unitPart) countMissingBytes() (count int64) {
	view := p.orgIndex.org.GetView()
	var yielder pressure.Yielder
	for _, ordinal := range p.ordinals {
		yielder.Yield()
		if entry := view.GetDocument(ordinal).Entry; entry.TextTimestamp != 0 && p.orgIndex.isMissing(ordinal, entry) {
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
