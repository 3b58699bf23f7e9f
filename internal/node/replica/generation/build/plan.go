package build

import (
	"cmp"
	"iter"
	"slices"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/load/pressure"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

const (
	// A partition is cut into about unitsPerPartition units, within these sizes. Larger units give
	// fewer segments; smaller ones spread over more cores and need less memory. The file of the smallest exceeds smallFileBytes,
	// so it is not written a second time.
	unitsPerPartition   = 8
	defaultMinUnitBytes = 8 << 20
	maxUnitBytes        = 16 << 20
	// Organizations are cut into pieces of up to about largePieceBytes. Pieces of up to maxPieceBytes leave fewer segments, but only
	// a partition with work for minLargestPieceCount of them repays the page faults of the larger workers.
	largePieceBytes      = 32 << 20
	maxPieceBytes        = 128 << 20
	minLargestPieceCount = 64
	// documentOverheadBytes is the cost of a document beyond its text.
	documentOverheadBytes = 64
	// passCost is the scheduling cost of the smallest pass. It falls to half at shortestPassBytes, so large partitions end first,
	// and their catch-up and their tables of statistics overlap with the rest of the build.
	passCost          = 1 << 20
	shortestPassBytes = 3 << 30
)

// UnitID names a unit, and says which texts it holds: those of a range of organizations, up to lastTimestamp, that are in no
// unit of one organization with an earlier lastTimestamp.
type UnitID struct {
	firstOrgHash, lastOrgHash uint64
	lastTimestamp             keyspace.Timestamp
}

func (id UnitID) encode() *pb.UnitID {
	return &pb.UnitID{FirstOrgHash: id.firstOrgHash, LastOrgHash: id.lastOrgHash, LastTimestamp: uint64(id.lastTimestamp)}
}

func decodeUnitID(encoded *pb.UnitID) UnitID {
	return UnitID{encoded.GetFirstOrgHash(), encoded.GetLastOrgHash(), keyspace.Timestamp(encoded.GetLastTimestamp())}
}

// unitPart is the documents of one organization in a unit.
type unitPart struct {
	org      Org
	ordinals []catalog.Ordinal
}

// GetCost returns the work of indexing entry, in bytes of text.
func GetCost(entry catalog.Entry) int64 { return int64(entry.TextBytes) + documentOverheadBytes }

// GetTotalCost is the sum of GetCost over documents of size.
func GetTotalCost(size catalog.Size) int64 {
	return size.TextBytes + size.DocumentCount*documentOverheadBytes
}

// PlannedOrg is the documents of one organization that a pass indexes.
type PlannedOrg struct {
	org Org
	// texts is in order of timestamp. That is the order of the store's files, and the same on every replica.
	texts []plannedText
	bytes int64
}

type plannedText struct {
	timestamp keyspace.Timestamp
	ordinal   catalog.Ordinal
	bytes     uint32
}

// planDocuments leaves out the ordinals that are unused in view.
func planDocuments(o Org, view *catalog.View, ordinals iter.Seq[catalog.Ordinal], maxCount int) PlannedOrg {
	planned := PlannedOrg{org: o, texts: make([]plannedText, 0, maxCount)}
	var yielder pressure.Yielder
	for ordinal := range ordinals {
		yielder.Yield()
		if entry := view.GetDocument(ordinal).Entry; entry.TextTimestamp != 0 {
			planned.texts = append(planned.texts, plannedText{entry.TextTimestamp, ordinal, uint32(GetCost(entry))})
			planned.bytes += GetCost(entry)
		}
	}
	slices.SortFunc(planned.texts, func(a, b plannedText) int { return cmp.Compare(a.timestamp, b.timestamp) })
	return planned
}

// ListDocuments returns all documents of view.
func ListDocuments(o Org, view *catalog.View) PlannedOrg {
	return planDocuments(o, view, func(yield func(catalog.Ordinal) bool) {
		for ordinal := range view.GetOrdinalCount() {
			if !yield(ordinal) {
				return
			}
		}
	}, int(view.Size.DocumentCount))
}

// ListOrdinals returns the documents of view at ordinals.
func ListOrdinals(o Org, view *catalog.View, ordinals []catalog.Ordinal) PlannedOrg {
	return planDocuments(o, view, slices.Values(ordinals), len(ordinals))
}

// planUnits cuts each large organization into pieces, and lets small ones share a unit.
func planUnits(orgs []PlannedOrg, minUnitBytes int64) (ids []UnitID) {
	var totalBytes int64
	for _, planned := range orgs {
		totalBytes += planned.bytes
	}
	pieceBytes := max(minUnitBytes, min(totalBytes/unitsPerPartition, largePieceBytes), min(totalBytes/minLargestPieceCount, maxPieceBytes))
	unitBytes := min(pieceBytes, maxUnitBytes)
	slices.SortFunc(orgs, func(a, b PlannedOrg) int { return cmp.Compare(a.org.GetCatalog().Hash, b.org.GetCatalog().Hash) })
	sharedIndex, freeBytes := 0, int64(0)
	for _, planned := range orgs {
		if planned.bytes > unitBytes/2 {
			ids = planned.appendPieces(ids, max(1, (planned.bytes+pieceBytes*2/3)/pieceBytes))
		} else if hash := planned.org.GetCatalog().Hash; len(planned.texts) > 0 {
			if planned.bytes > freeBytes {
				sharedIndex, freeBytes, ids = len(ids), unitBytes, append(ids, UnitID{firstOrgHash: hash})
			}
			shared := &ids[sharedIndex]
			shared.lastOrgHash, shared.lastTimestamp = hash, max(shared.lastTimestamp, planned.texts[len(planned.texts)-1].timestamp)
			freeBytes -= planned.bytes
		}
	}
	return ids
}

// appendPieces cuts the organization into at most pieceCount units of similar size.
func (p PlannedOrg) appendPieces(ids []UnitID, pieceCount int64) []UnitID {
	var cutBytes int64
	for _, text := range p.texts {
		piece := cutBytes * pieceCount / p.bytes
		if cutBytes += int64(text.bytes); cutBytes*pieceCount/p.bytes > piece {
			ids = append(ids, UnitID{p.org.GetCatalog().Hash, p.org.GetCatalog().Hash, text.timestamp})
		}
	}
	return ids
}

// fillUnits returns those units of ids that hold texts of orgs, the largest first. ids may be planned from an earlier view.
func fillUnits(ids []UnitID, orgs []PlannedOrg) (units []*unit) {
	slices.SortFunc(ids, func(a, b UnitID) int {
		return cmp.Or(cmp.Compare(a.firstOrgHash, b.firstOrgHash), cmp.Compare(a.lastTimestamp, b.lastTimestamp))
	})
	var shared []*unit
	piecesByHash := map[uint64][]*unit{}
	for _, id := range ids {
		added := newUnit(id)
		if units = append(units, added); id.firstOrgHash == id.lastOrgHash {
			piecesByHash[id.firstOrgHash] = append(piecesByHash[id.firstOrgHash], added)
		} else {
			shared = append(shared, added)
		}
	}
	for _, planned := range orgs {
		hash := planned.org.GetCatalog().Hash
		index, _ := slices.BinarySearchFunc(shared, hash, func(u *unit, hash uint64) int { return cmp.Compare(u.id.lastOrgHash, hash) })
		if pieces := piecesByHash[hash]; len(pieces) > 0 {
			planned.distributeTexts(pieces)
		} else if index < len(shared) && shared[index].id.firstOrgHash <= hash {
			planned.distributeTexts(shared[index : index+1])
		}
	}
	slices.SortStableFunc(units, func(a, b *unit) int { return cmp.Compare(b.bytes, a.bytes) })
	return slices.DeleteFunc(units, func(u *unit) bool { return u.bytes == 0 })
}

// distributeTexts takes units in order of their last timestamps.
func (p PlannedOrg) distributeTexts(units []*unit) {
	texts := p.texts
	for _, filled := range units {
		part, cost := unitPart{org: p.org}, int64(0)
		for ; len(texts) > 0 && texts[0].timestamp <= filled.id.lastTimestamp; texts = texts[1:] {
			part.ordinals, cost = append(part.ordinals, texts[0].ordinal), cost+int64(texts[0].bytes)
		}
		if cost > 0 {
			filled.addPart(part, cost)
		}
	}
}

func (u *unit) addPart(part unitPart, cost int64) {
	u.parts, u.bytes = append(u.parts, part), u.bytes+cost
}

// computeUnitCosts returns the scheduling cost of each of units, which are in decreasing order of size. A unit is due when
// the previous ones' share of the pass has elapsed. Large units are due earlier than that, so that a node ends with small ones.
func computeUnitCosts(units []*unit) []int64 {
	costs, totalBytes := make([]int64, len(units)), sumBytes(units)
	totalCost := passCost - passCost*min(totalBytes, shortestPassBytes)/(2*shortestPassBytes)
	var earlierBytes, previousDueCost int64
	for i, next := range units {
		dueCost := (totalCost - totalCost*min(next.bytes, maxPieceBytes)/(3*maxPieceBytes)) * earlierBytes / totalBytes
		costs[i], previousDueCost, earlierBytes = dueCost-previousDueCost, dueCost, earlierBytes+next.bytes
	}
	return costs
}

// listTexts returns the part's current texts, in the order of their segment, and subtracts their
// cost from freeBytes. It stops when that is used up.
func (p unitPart) listTexts(freeBytes *int64) []store.HintedText {
	view, texts, order := p.org.GetDocuments(), make([]store.HintedText, 0, len(p.ordinals)), make([]uint64, 0, len(p.ordinals))
	var yielder pressure.Yielder
	for i, ordinal := range p.ordinals {
		if yielder.Yield(); i%catalog.MaxLookupCount == 0 {
			catalog.PrefetchDocuments(view, p.ordinals[i:min(i+catalog.MaxLookupCount, len(p.ordinals))])
		}
		if entry := view.GetDocument(ordinal).Entry; entry.TextTimestamp != 0 && *freeBytes > 0 {
			order = append(order, uint64(view.GetAudienceKey(ordinal))<<32|uint64(len(texts)))
			texts = append(texts, store.HintedText{Key: view.GetTextKey(entry), Hint: p.org.GetCatalog().GetTextHint(ordinal, entry.TextTimestamp)})
			*freeBytes -= GetCost(entry)
		}
	}
	slices.Sort(order)
	sorted := make([]store.HintedText, len(texts))
	for i, sortKey := range order {
		sorted[i] = texts[uint32(sortKey)]
	}
	return sorted
}

// listMissingEntries yields the part's current documents that the index lacks.
func (p unitPart) listMissingEntries(yield func(catalog.Entry) bool) {
	view := p.org.GetDocuments()
	var yielder pressure.Yielder
	for _, ordinal := range p.ordinals {
		yielder.Yield()
		if entry := view.GetDocument(ordinal).Entry; entry.TextTimestamp != 0 && p.org.IsMissing(ordinal, entry) && !yield(entry) {
			return
		}
	}
}

// isMostlyIndexed reports whether what the unit lacks is little enough to leave to a later pass.
func (u *unit) isMostlyIndexed() bool {
	var missingBytes int64
	for _, part := range u.parts {
		for entry := range part.listMissingEntries {
			missingBytes += GetCost(entry)
		}
	}
	return missingBytes <= u.bytes/2
}
