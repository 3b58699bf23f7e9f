package segment

import (
	"math/bits"
)

const (
	// MaxImpact is the impact of a saturation of 1.
	MaxImpact    = 255
	championSize = 4
)

// Impacts bound the saturations of a term in a document's title and in its best chunk, under the average
// lengths of the segment. 0 means that the field lacks the term.
type Impacts struct{ Title, Chunk byte }

// Champions lists, in increasing order, the documents that have a term in their title or with one of its
// highest chunk impacts. Most searches find their hits here, and read no other posting.
type Champions struct {
	data        []byte
	impactWidth uint8
}

// getImpactWidth returns the number of bits that a champion has left for each impact.
func getImpactWidth(documentCount int) uint8 {
	return uint8(min((8*championSize-bits.Len(uint(documentCount)))/2, 8))
}

func encodeChampion(document uint32, impacts Impacts, width uint8) uint32 {
	return (document<<width|uint32(max(impacts.Title>>(8-width), min(impacts.Title, 1))))<<width | uint32(impacts.Chunk>>(8-width))
}

// GetCount returns the number of documents.
func (c *Champions) GetCount() int { return len(c.data) / championSize }

// Get returns the document at index, and its impacts. In a large segment they are rounded up, even from 0.
func (c *Champions) Get(index int) (document uint32, impacts Impacts) {
	entry, width := getUint32(c.data, index), c.impactWidth&15
	rounding := byte(MaxImpact >> width)
	return entry >> (2 * width), Impacts{byte(entry<<8>>(2*width)) | rounding, byte(entry<<8>>width) | rounding}
}

// FindIndex returns the first index, from the given one on, whose document is at least target, or GetCount.
func (c *Champions) FindIndex(index int, target uint32) int {
	target <<= 2 * c.impactWidth & 31
	count := 0 // of the documents from index on that may be below target
	for ; index+count < c.GetCount() && getUint32(c.data, index+count) < target; count = 4*count + 3 {
		index += count + 1
	}
	for count = min(count, c.GetCount()-index); count > 0; count /= 2 {
		index += (count - count/2) & maskBelow(getUint32(c.data, index+count/2), target)
	}
	return index
}

// estimateIndex returns the index that document would have if the champions were spread evenly over s.
func (c *Champions) estimateIndex(s *Segment, document uint32) int {
	return int(float32(c.GetCount()) * (float32(document) / float32(s.documents.count)))
}

// PrefetchRange starts loading what CutRange probably reads.
func (c *Champions) PrefetchRange(s *Segment, first, end uint32) {
	if len(c.data) > 0 {
		Prefetch(c.data[max(championSize*c.estimateIndex(s, first)-cacheLineSize, 0) : championSize*c.estimateIndex(s, end)+cacheLineSize])
	}
}

// CutRange returns the champions among the documents of s from first to end.
func (c *Champions) CutRange(s *Segment, first, end uint32) Champions {
	start := c.estimateIndex(s, first)
	for step := 4; start > 0 && getUint32(c.data, start-1)>>(2*c.impactWidth&31) >= first; step *= 4 {
		start = max(start-step, 0)
	}
	start = c.FindIndex(start, first)
	return Champions{c.data[championSize*start : championSize*c.FindIndex(start, end)], c.impactWidth}
}

// CutIndexes returns the champions from the index first to end.
func (c *Champions) CutIndexes(first, end int) Champions {
	return Champions{c.data[championSize*first : championSize*end], c.impactWidth}
}

// getUnitSteps converts the steps of impacts to those of their stored high bits. The low bits add at most rounding.
func (c *Champions) getUnitSteps(titleStep, chunkStep float64) (titleUnit, chunkUnit float32, rounding float64) {
	unit := float64(int(1) << (8 - c.impactWidth))
	return float32(unit * titleStep), float32(unit * chunkStep), (unit - 1) * (titleStep + chunkStep)
}

// SelectEntries returns, in buffer, the encoded champions whose impacts times the given steps are at least minBound.
func (c *Champions) SelectEntries(buffer []uint32, titleStep, chunkStep, minBound float64) []uint32 {
	titleUnit, chunkUnit, rounding := c.getUnitSteps(titleStep, chunkStep)
	entries := resize(buffer[:0], c.GetCount())
	return entries[:selectChampions(entries, c.data, c.impactWidth, titleUnit, chunkUnit, float32(minBound-rounding))]
}

// RetainEntries removes the results of SelectEntries whose documents are not in a bitmap.
func (c *Champions) RetainEntries(entries []uint32, documents []uint64) []uint32 {
	return selectByBitmap(entries, viewBytes(documents), 0, 2*uint32(c.impactWidth))
}

// DecodeEntries replaces each result of SelectEntries by its document, and sets the element of bounds to its impacts times the steps.
func (c *Champions) DecodeEntries(entries []uint32, bounds []float32, titleStep, chunkStep float64) {
	titleUnit, chunkUnit, rounding := c.getUnitSteps(titleStep, chunkStep)
	width, base := c.impactWidth&15, float32(rounding)
	mask, bounds := uint32(1)<<width-1, bounds[:len(entries)]
	for i, entry := range entries {
		entries[i], bounds[i] = entry>>width>>width, base+float32(int32(entry>>width&mask))*titleUnit+float32(int32(entry&mask))*chunkUnit
	}
}

// Levels has four bits for each document of a segment, which say whether it has a term and bound its impacts.
type Levels []byte

// The levels from 1 to RestLevel divide the chunk impacts of the documents that are no champions evenly.
const (
	AbsentLevel = 0
	RestLevel   = 10
	// BodyChampionLevel is that of a champion without the term in its title. The higher levels divide the title
	// impacts above half of the highest evenly.
	BodyChampionLevel = 11
	LevelCount        = 16
)

// getLevelsSize pads the levels to whole groups of the kernel.
func getLevelsSize(documentCount int) int {
	return (documentCount + LevelGroupSize - 1) / LevelGroupSize * LevelGroupSize / 2
}

// Get returns the level of document.
func (l Levels) Get(document uint32) byte { return GetPairedLevel(l[document/2], document) }

// GetPairedLevel returns the level of document, given the element document/2 of its Levels.
func GetPairedLevel(pair byte, document uint32) byte { return pair >> (document % 2 * 4) % LevelCount }

// GetPresence returns a bit for each of the 64 documents from 64*index on, which is set if it has the term.
func (l Levels) GetPresence(index int) (word uint64) {
	for group := range min(8, len(l)/4-8*index) {
		present := getUint32(l, 8*index+group)
		present |= present >> 1
		present = (present | present>>2) & 0x11111111
		present = (present | present>>3) & 0x03030303
		const gatherPairs = 0x01041040
		word |= uint64(present*gatherPairs>>24) << (8 * group)
	}
	return word
}

// GetLevelImpacts returns the highest impacts of a dense term's documents of one level.
func (p *Postings) GetLevelImpacts(level byte) Impacts {
	switch {
	case level == AbsentLevel:
		return Impacts{}
	case level == BodyChampionLevel:
		return Impacts{Chunk: p.MaxImpacts.Chunk}
	case level > BodyChampionLevel:
		return Impacts{byte(uint(p.MaxImpacts.Title) * uint(level-BodyChampionLevel+4) / 8), p.MaxImpacts.Chunk}
	}
	return Impacts{Chunk: p.minImpact + byte(uint(p.RestImpact-p.minImpact)*uint(level-1)/(RestLevel-1))}
}
