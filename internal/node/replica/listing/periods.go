package listing

import (
	"math/bits"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

// workPerText is the cost of finding the period of a string that is no timestamp.
const workPerText = 2000

// period is one period of a calendar, with the number of matches in it.
type period struct {
	endPrefix attribute.KeyPrefix
	count     uint64
	// lastOrdinal is that of the last match that count includes, plus 1.
	lastOrdinal catalog.Ordinal
	// nextIndex is that of the following period, or 0 until that is needed.
	nextIndex  uint32
	start, end time.Time
}

// periodCounter counts timestamps by period. It asks the calendar only once for each day or hour in UTC.
type periodCounter struct {
	calendar attribute.Calendar
	// firstIndexes maps a day or hour to the period at its start.
	firstIndexes *hashTable
	// periods[0] takes the timestamps that no calendar has.
	periods        []period
	indexesByStart map[int64]uint32
	nonEmptyCount  int
	// work is that of the current block beyond its cells, in the units of search.Lookup.AddWork.
	work *int
}

// countPeriods is countRanges for a facet with an interval.
func (l *matchList) countPeriods(facet *pb.RangeFacet) (*pb.RangeCounts, error) {
	calendar, err := attribute.NewCalendar(facet)
	if err != nil {
		return nil, apierror.New(apierror.InvalidRequest, "range_facets.%s: %v", facet.Attribute, err)
	}
	l.table.reset(maxMemoCount)
	c := periodCounter{calendar: calendar, firstIndexes: &l.table, indexesByStart: map[int64]uint32{}, work: &l.blockWork}
	c.periods = []period{{endPrefix: attribute.MultipleElementsFlag, count: 1}}
	reader := l.Documents.NewAttributeReader(facet.Attribute)
	for block := range l.readColumn(newPrefixColumn(l.Documents, facet.Attribute), &l.matches) {
		c.addBlock(&block, reader)
		if err := attribute.CheckPeriodCount(facet.Attribute, c.nonEmptyCount); err != nil {
			return nil, err
		}
	}
	result := &pb.RangeCounts{Counts: make(map[int64]uint64, c.nonEmptyCount), Periods: make(map[int64]*pb.Period, c.nonEmptyCount)}
	for _, next := range c.periods[1:] {
		if next.count > 0 {
			result.Counts[next.start.Unix()], result.Periods[next.start.Unix()] = next.count, attribute.EncodePeriod(next.start, next.end)
		}
	}
	return result, nil
}

func (c *periodCounter) addBlock(block *columnBlock, reader catalog.AttributeReader) {
	var order attribute.SortOrder
	for i, word := range block.words {
		for cells := block.getCells(i); word != 0; word &= word - 1 {
			prefix, ordinal := attribute.KeyPrefix(cells[getLowestBit(word)]), block.getOrdinal(i, getLowestBit(word))
			if isCounted := c.addTimestamp(prefix, ordinal); prefix < attribute.MultipleElementsFlag && (isCounted || !prefix.IsString()) {
				continue
			}
			for element := range attribute.ListElements(reader.GetValue(ordinal)) {
				if c.addTimestamp(attribute.KeyPrefix(order.BuildKeyPart(element, 0)), ordinal) {
					continue
				}
				// A string that is no timestamp counts in the period whose range, as a filter, has it.
				*c.work += workPerText
				if preceding, isFound := c.calendar.FindPrecedingPrefix(element); isFound {
					c.addTimestamp(preceding, ordinal)
				}
			}
		}
	}
}

// addTimestamp counts a match once in the period of prefix, if that is of a time that the calendar has.
func (c *periodCounter) addTimestamp(prefix attribute.KeyPrefix, ordinal catalog.Ordinal) (isCounted bool) {
	prefix, isTime := c.calendar.ConvertPrefix(prefix)
	if !isTime {
		return false
	}
	// A multiplication by an odd number and a rotation are reversible, so hashes do not collide.
	truncated := c.calendar.TruncatePrefix(prefix)
	hash := bits.RotateLeft64(uint64(truncated)*0x9e3779b97f4a7c15, 20)
	entry := *c.firstIndexes.findEntry(hash)
	if entry.hash == 0 {
		if instant, isValid := truncated.DecodeTimestamp(); isValid {
			entry.value = c.findPeriod(instant)
		}
		c.firstIndexes.addEntry(tableEntry{hash: hash, value: entry.value})
	}
	index := entry.value
	for ; prefix >= c.periods[index].endPrefix; index = c.periods[index].nextIndex {
		if c.periods[index].nextIndex == 0 {
			nextIndex := c.findPeriod(c.periods[index].end)
			c.periods[index].nextIndex = nextIndex
		}
	}
	if found := &c.periods[index]; found.lastOrdinal != ordinal+1 {
		if found.count, found.lastOrdinal = found.count+1, ordinal+1; found.count == 1 {
			c.nonEmptyCount++
		}
	}
	return index != 0
}

// findPeriod returns the index of the period of instant.
func (c *periodCounter) findPeriod(instant time.Time) uint32 {
	start, end := c.calendar.FindPeriod(instant)
	if c.indexesByStart[start.Unix()] == 0 {
		c.indexesByStart[start.Unix()] = uint32(len(c.periods))
		c.periods = append(c.periods, period{endPrefix: attribute.BuildTimestampPrefix(end), start: start, end: end})
	}
	return c.indexesByStart[start.Unix()]
}
