package listing

import (
	"math"

	"github.com/bits-and-blooms/bitset"

	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

// countCells counts the documents of block by cell in l.table, whose values are ordinals that have the cell. It returns the number of cells that are 0.
func (l *matchList) countCells(block *columnBlock) (zeroCount uint64) {
	for i, word := range block.words {
		for cells := block.getCells(i); word != 0; word &= word - 1 {
			bit := getLowestBit(word)
			if entry := l.table.findEntry(cells[bit]); entry.hash != 0 {
				entry.count++
			} else if cells[bit] == 0 {
				zeroCount++
			} else {
				l.table.addEntry(tableEntry{cells[bit], uint32(block.getOrdinal(i, bit)), 1})
			}
		}
	}
	return zeroCount
}

// countValues returns the facet of an attribute.
func (l *matchList) countValues(name string) (*pb.Facet, error) {
	facet, reader := attribute.NewFacet(name), l.Documents.NewAttributeReader(name)
	documents, arrays, hasManyValues := l.matches.Clone(), bitset.New(l.matches.Len()), false
	l.countColumn(facet, newFingerprintColumn(l.Documents, name), documents, reader.GetValue, func(block *columnBlock) {
		if hasManyValues = hasManyValues || l.table.count > l.getMaxWholeValueCount(); hasManyValues {
			block.moveFlagged(arrays)
		}
	})
	for index := 0; arrays.Any() && l.err == nil; index++ {
		getElement := func(ordinal catalog.Ordinal) []byte {
			element, _ := attribute.FindDistinctElement(reader.GetValue(ordinal), index)
			return element
		}
		documents, arrays = arrays, documents.ClearAll()
		l.countColumn(facet, newElementColumn(l.Documents, name, index), documents, getElement, func(block *columnBlock) {
			continued := block.findFlagged()
			copy(arrays.Words()[block.first/64:], continued[:len(block.words)])
		})
	}
	return facet.Encode()
}

// countColumn adds documents to facet. getValue is equal for those with equal cells. It calls prepareBlock before it counts a block.
func (l *matchList) countColumn(facet *attribute.Facet, c column, documents *bitset.BitSet, getValue func(catalog.Ordinal) []byte, prepareBlock func(*columnBlock)) {
	flushCounts := func() {
		for _, entry := range l.table.takeEntries() {
			facet.AddValue(getValue(catalog.Ordinal(entry.value)), uint64(entry.count))
		}
		l.table.reset(maxMemoCount)
	}
	l.table.reset(maxMemoCount)
	for block := range l.readColumn(c, documents) {
		prepareBlock(&block)
		if l.countCells(&block); l.table.count > maxMemoCount-catalog.BlockSize {
			flushCounts()
		}
	}
	flushCounts()
}

// countGroups returns the number of groups. If the request asks for a sample, count has only the matches that are groups by themselves.
func (l *matchList) countGroups() (count uint64, sample *pb.GroupSample) {
	l.table.reset(math.MaxInt)
	for block := range l.readColumn(newGroupColumn(l.Documents, l.Request.GroupBy), &l.matches) {
		count += l.countCells(&block)
	}
	groupCount, maxCount := uint64(l.table.count), uint64(l.Request.MaxSampledGroups)
	if maxCount == 0 {
		return count + groupCount, nil
	}
	if sample = (&pb.GroupSample{MaxHash: math.MaxUint64}); groupCount > maxCount {
		sample.MaxHash = math.MaxUint64 / groupCount * maxCount
	}
	for _, entry := range l.table.takeEntries() {
		if entry.hash <= sample.MaxHash {
			sample.Hashes = append(sample.Hashes, entry.hash)
		}
	}
	return count, sample
}

func (l *matchList) countRanges(facet *pb.RangeFacet) (*pb.RangeCounts, error) {
	if facet.Interval != "" {
		return l.countPeriods(facet)
	}
	result, selected := &pb.RangeCounts{Counts: map[int64]uint64{}}, new(bitset.BitSet)
	now, err := attribute.GetFilterTime(l.Request)
	if err != nil {
		return nil, err
	}
	for i, encoded := range facet.Filters {
		filter, err := attribute.ParseFilter(encoded, now)
		if err != nil {
			return nil, err
		} else if l.Request.QueryVersion == 2 {
			filter.UseVersion2Bounds()
		}
		l.matches.CopyFull(selected)
		filter.RetainMatches(selected, l.retainByCondition)
		result.Counts[int64(i)] = uint64(selected.Count())
	}
	return result, nil
}
