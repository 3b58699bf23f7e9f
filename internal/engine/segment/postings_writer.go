package segment

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// passage is a title or a chunk. Passages are numbered in the order of their positions, from 2.
// The kernels depend on the order of the fields.
type passage struct {
	field                    uint32  // the document times 2, plus 1 for a chunk
	density, previousDensity float32 // of one occurrence, here and in the previous passage
	end                      uint32  // exclusive position
}

// passageRank finds the last passage that starts at or before each of 32 positions.
type passageRank struct {
	countBefore, starts uint32
}

// getNumber returns countBefore plus the starts up to index.
func (r passageRank) getNumber(index uint32) uint32 {
	return r.countBefore + uint32(bits.OnesCount32(r.starts<<(^index%32)))
}

// setRankCounts sets each countBefore. That of the first is count.
func setRankCounts(ranks []passageRank, count uint32) {
	for i := range ranks {
		ranks[i].countBefore, count = count, count+uint32(bits.OnesCount32(ranks[i].starts))
	}
}

// fieldPosting is a term in the title or in the body of one document: the field of a passage, and then the 32 bits of
// the term's highest density in it. Non-negative floats are ordered like their bits.
type fieldPosting int64

func (p fieldPosting) getField() uint32    { return uint32(p >> 32) }
func (p fieldPosting) getDensity() float32 { return math.Float32frombits(uint32(p)) }

// postingsWriter accumulates the postings section. It derives everything about a term from its positions.
type postingsWriter struct {
	bitWriter
	table       *documentTable
	saturations FieldSaturations
	passages    []passage
	ranks       []passageRank
	// The counter of a passage exceeds counterBase by the frequency of the current term, if that is not 0.
	counters    []uint32
	counterBase uint32
	// hasDeepOverlap means that some position is in more than two passages.
	hasDeepOverlap bool

	// The term that is being written. documents and impacts are parallel.
	term      Postings
	fields    []fieldPosting
	documents []uint32
	impacts   []Impacts

	// These hold the passages of a part of its positions.
	lastNumbers [256]uint32
	numbers     []uint32
	occurrences []fieldPosting
}

// prepareDocuments must precede the first term. table must be complete.
func (w *postingsWriter) prepareDocuments(table *documentTable, totals Counts) {
	w.table, w.saturations, w.counterBase = table, NewFieldSaturations(table.saturation, totals), 0
	w.passages, w.ranks = append(w.passages[:0], passage{}, passage{}), resize(w.ranks, int(table.positionCount/32)+2)
	clear(w.ranks)
	w.hasDeepOverlap = false
	addPassage := func(start, end, field uint32, density float32) {
		w.hasDeepOverlap = w.hasDeepOverlap || start < w.passages[len(w.passages)-2].end
		w.ranks[start/32].starts |= 1 << (start % 32)
		w.passages = append(w.passages, passage{field, density, w.passages[len(w.passages)-1].density, end})
	}
	var layout Layout
	for document := range uint32(table.count) {
		if layout.resetTable(table, document); layout.TitleLength > 0 {
			addPassage(layout.start, layout.BodyStart, 2*document, w.saturations.Title.getDensity(layout.TitleLength))
		}
		for chunk := range uint32(layout.chunkCount) {
			start, end := layout.GetPositionRange(chunk)
			addPassage(start, end, 2*document+1, w.saturations.Chunk.getDensity(layout.getChunkLength(chunk)))
		}
	}
	setRankCounts(w.ranks, 1)
	w.passages = append(w.passages, passage{}) // The kernels read past the last rank and the last passage.
	w.counters = resize(w.counters[:0], len(w.passages))
	clear(w.counters)
}

// findPassages returns the numbers of the passages of each of positions. It has no branch that depends on
// whether a position is in one chunk or in two.
func (w *postingsWriter) findPassages(positions []uint32) []uint32 {
	// In a loop of their own, these loads do not wait for the stores below.
	lastNumbers, passages, ranks := w.lastNumbers[:len(positions)], w.passages, w.ranks
	var deepMask int
	for i, position := range positions {
		number := ranks[position/32].getNumber(position)
		lastNumbers[i] = 2*number - uint32(maskBelow(position, passages[number-1].end))
		deepMask |= maskBelow(position, passages[number-2].end)
	}
	numbers, count := resize(w.numbers, 2*len(positions)), uint32(0)
	for _, last := range lastNumbers {
		numbers[count], numbers[count+1] = last/2, last/2-1
		count += 1 + last%2
	}
	if w.numbers = numbers[:count]; deepMask != 0 {
		w.numbers = numbers[:0]
		for i, position := range positions {
			for number := lastNumbers[i] / 2; position < passages[number].end; number-- {
				w.numbers = append(w.numbers, number)
			}
		}
	}
	return w.numbers
}

// countOccurrences counts an occurrence in each of the numbered passages. It returns the density after each, and the
// number of passages that had none before.
func (w *postingsWriter) countOccurrences(numbers []uint32) (occurrences []fieldPosting, newCount uint32) {
	w.occurrences = resize(w.occurrences, len(numbers))
	occurrences, passages, counters, base := w.occurrences[:len(numbers)], w.passages, w.counters[:len(w.passages)], w.counterBase
	for i, number := range numbers {
		current, counter := &passages[number], &counters[number]
		frequency := (*counter - base) &^ uint32(maskBelow(*counter, base))
		*counter, newCount = base+frequency+1, newCount+(frequency-1)>>31
		occurrences[i] = fieldPosting(current.field)<<32 | fieldPosting(math.Float32bits(float32(int32(frequency+1))*current.density))
	}
	return occurrences, newCount
}

// collectFieldsPortable sets w.fields, and returns the number of passages with one of positions. Most fields have one
// or two, so the loop rewrites the current field instead of branching at its end.
func (w *postingsWriter) collectFieldsPortable(positions []uint32) (passageCount uint32) {
	fields, index, best := resize(w.fields, min(len(positions), 2*w.table.count)), -1, fieldPosting(-1)
	for rest := positions; len(rest) > 0; rest = rest[min(len(rest), len(w.lastNumbers)):] {
		occurrences, newCount := w.countOccurrences(w.findPassages(rest[:min(len(rest), len(w.lastNumbers))]))
		passageCount += newCount
		for _, next := range occurrences {
			index -= int((best>>32 - next>>32) >> 63)
			best += (next - best) &^ ((next - best) >> 63)
			fields[index] = best
		}
	}
	w.fields, w.counterBase = fields[:index+1], w.counterBase+uint32(len(positions))
	return passageCount
}

// impactSummary describes the postings of a term. minChunk is MaxImpact if no body has it.
type impactSummary struct{ documentCount, titleCount, maxTitle, minChunk, maxChunk uint32 }

// collectImpacts sets w.documents, w.impacts, and the counts and impacts of w.term.
func (w *postingsWriter) collectImpacts(positions []uint32) {
	passageCount := w.collectFields(positions)
	documents, impacts := resize(w.documents[:0], len(w.fields)+kernelPadding), resize(w.impacts[:0], len(w.fields)+kernelPadding)
	s := convertFields(w.fields, documents, impacts, w.saturations.Chunk.IsBM25)
	w.documents, w.impacts = documents[:s.documentCount], impacts[:s.documentCount]
	t := &w.term
	t.Counts = TermCounts{uint64(s.titleCount), uint64(passageCount - s.titleCount)}
	t.MaxImpacts, t.RestImpact, t.minImpact = Impacts{byte(s.maxTitle), byte(s.maxChunk)}, byte(s.maxChunk), byte(min(s.minChunk, s.maxChunk))
}

// convertFieldsPortable writes each document of fields, and its impacts.
func convertFieldsPortable(fields []fieldPosting, documents []uint32, impacts []Impacts, isBM25 bool) impactSummary {
	saturation := Saturation{IsBM25: isBM25}
	var count, titleCount, maxTitle int
	minChunk, maxChunk := uint32(MaxImpact), uint32(0)
	for len(fields) > 0 {
		var title byte
		if field := fields[0].getField(); field%2 == 0 {
			title = saturation.computeImpact(fields[0].getDensity())
			titleCount, maxTitle, fields = titleCount+1, max(maxTitle, int(title)), fields[1:]
			if len(fields) == 0 || fields[0].getField() != field+1 {
				documents[count], impacts[count], count = field/2, Impacts{Title: title}, count+1
				continue
			}
		}
		bodyCount, lowest, highest := convertBodyFields(fields, documents[count:], impacts[count:], isBM25)
		impacts[count].Title, fields, count = title, fields[bodyCount:], count+bodyCount
		minChunk, maxChunk = min(minChunk, lowest), max(maxChunk, highest)
	}
	return impactSummary{uint32(count), uint32(titleCount), uint32(maxTitle), minChunk, maxChunk}
}

// convertBodyFields converts the fields before the first title, and returns their number and the range of their impacts.
// In a function of its own, the loop keeps all values in registers.
//
//go:noinline
func convertBodyFields(fields []fieldPosting, documents []uint32, impacts []Impacts, isBM25 bool) (count int, lowest, highest uint32) {
	saturation := Saturation{IsBM25: isBM25}
	documents, impacts, lowest = documents[:len(fields)], impacts[:len(fields)], MaxImpact
	for i, field := range fields {
		if field.getField()%2 == 0 {
			return i, lowest, highest
		}
		impact := saturation.computeImpact(field.getDensity())
		documents[i], impacts[i] = field.getField()/2, Impacts{Chunk: impact}
		lowest, highest = min(lowest, uint32(impact)), max(highest, uint32(impact))
	}
	return len(fields), lowest, highest
}

// selectBodyChampions lowers the term's RestImpact, and returns the number of documents above it whose title lacks the term.
func (w *postingsWriter) selectBodyChampions() (count uint32) {
	var histogram [MaxImpact + 1]uint32
	for _, impacts := range w.impacts {
		histogram[impacts.Chunk] += (uint32(impacts.Title) - 1) >> 31
	}
	t, maxCount := &w.term, uint32(len(w.impacts)/championShare)
	for ; t.RestImpact > t.minImpact && count+histogram[t.RestImpact] <= maxCount; t.RestImpact-- {
		count += histogram[t.RestImpact]
	}
	return count
}

// addTerm appends a term with at least one position. It returns its location and its highest combined impact.
func (w *postingsWriter) addTerm(positions []uint32) (location Term, combinedImpact byte) {
	w.collectImpacts(positions)
	t, count := &w.term, uint64(len(positions))
	first := count<<termFlagBits | min(t.Counts.Titles, hasTitlesFlag)
	header := make([]byte, 0, 32)
	if t.Counts.Chunks == count {
		header = binary.AppendUvarint(header, first)
	} else {
		header = binary.AppendUvarint(binary.AppendUvarint(header, first|hasChunkCountFlag), t.Counts.Chunks)
	}
	if t.Counts.Titles != 0 {
		header = binary.AppendUvarint(append(header, t.MaxImpacts.Title), t.Counts.Titles)
	}
	if t.Counts.Titles != 0 || count >= minBoundedCount {
		header = append(header, t.MaxImpacts.Chunk)
	}
	var bodyChampionCount uint64
	if count >= minRankedCount {
		bodyChampionCount = uint64(w.selectBodyChampions())
		header = binary.AppendUvarint(binary.AppendUvarint(append(header, t.RestImpact, t.minImpact), uint64(len(w.documents))), bodyChampionCount)
	}
	location, combinedImpact = Term(w.getSize()), w.table.combineImpacts(Impacts{Chunk: t.RestImpact})
	w.appendBytes(header)
	if championCount := int(t.Counts.Titles + bodyChampionCount); championCount > 0 {
		combinedImpact = max(combinedImpact, w.appendChampions(championCount))
	}
	if isDense(len(w.documents), w.table.count) {
		w.appendLevels()
	}
	w.appendPositionList(positions, w.table.positionCount)
	return location, combinedImpact
}

func (w *postingsWriter) appendChampions(count int) (combinedImpact byte) {
	encoded, width, restImpact := w.extend(championSize * count)[:0], getImpactWidth(w.table.count), w.term.RestImpact
	for i, impacts := range w.impacts {
		if impacts.Title != 0 || impacts.Chunk > restImpact {
			encoded = binary.LittleEndian.AppendUint32(encoded, encodeChampion(w.documents[i], impacts, width))
			combinedImpact = max(combinedImpact, w.table.combineImpacts(impacts))
		}
	}
	return combinedImpact
}

func (w *postingsWriter) appendLevels() {
	var levelsByImpact [MaxImpact + 1]byte
	for level, impact := byte(1), int(w.term.minImpact); level <= BodyChampionLevel; level++ {
		for last := int(w.term.GetLevelImpacts(level).Chunk); impact <= last; impact++ {
			levelsByImpact[impact] = level
		}
	}
	levels := w.extend(getLevelsSize(w.table.count))
	clear(levels)
	for i, document := range w.documents {
		impacts := w.impacts[i]
		level := levelsByImpact[impacts.Chunk]
		if impacts.Title != 0 {
			for level = BodyChampionLevel + 1; w.term.GetLevelImpacts(level).Title < impacts.Title; {
				level++
			}
		}
		levels[document/2] |= level << (document % 2 * 4)
	}
}
