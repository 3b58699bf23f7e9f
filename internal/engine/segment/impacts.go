package segment

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

const (
	// MaxImpact is the highest impact. Each term's impacts are scaled to reach it.
	MaxImpact = 255
	// HasTitleFlag is set in a chunk impact if the term is in the document's title too.
	HasTitleFlag = 1

	// A term's impacts are stored if it has several blocks, and otherwise computed when it is searched.
	minStoredPostings = BlockSize + 1
	// A term with stored impacts is dense if it is in one of denseShare documents or more.
	denseShare = 4

	impactHeaderSize = 8 // the highest saturations in a title and in a chunk
	titleEntrySize   = 4
)

// Saturation is the part of a term's weight that depends on its frequency and on the length of a
// title or chunk. It increases with the frequency and with frequency/length.
type Saturation struct {
	IsBM25 bool
	// BM25's denominator is frequency + Constant + Slope*length.
	Constant, Slope float64
}

// NewSaturation returns the saturation of scorer for an average length of 1.
func NewSaturation(scorer *analysis.ScorerConfig) Saturation {
	if scorer.Type != analysis.ScorerBM25 {
		return Saturation{}
	}
	return Saturation{true, float64(scorer.K1 * (1 - scorer.B)), scorer.K1 * scorer.B}
}

// ScaleToAverage returns s for unitCount titles or chunks of tokenCount tokens in all.
func (s Saturation) ScaleToAverage(unitCount, tokenCount uint64) Saturation {
	s.Slope /= float64(max(tokenCount, 1)) / float64(max(unitCount, 1))
	return s
}

// ComputeBound returns the highest saturation for at most frequency occurrences, with a ratio of
// occurrences to tokens of at most peak/length. All arguments must be positive.
func (s *Saturation) ComputeBound(frequency, peak, length float64) float64 {
	if s.IsBM25 {
		return frequency * peak / ((frequency+s.Constant)*peak + s.Slope*length*frequency)
	}
	return math.Sqrt(peak / length)
}

// computeMaxRatio bounds s divided by reference, which has the same scorer and another average length.
func (s *Saturation) computeMaxRatio(reference *Saturation) float64 {
	if reference.Slope > s.Slope {
		return reference.Slope / s.Slope
	}
	return 1
}

// FieldSaturations are the saturations of titles and of chunks.
type FieldSaturations struct{ Title, Chunk Saturation }

// NewFieldSaturations scales the saturation for an average length of 1 to the averages of totals.
func NewFieldSaturations(unscaled Saturation, totals Counts) FieldSaturations {
	return FieldSaturations{unscaled.ScaleToAverage(totals.Documents, totals.TitleTokens), unscaled.ScaleToAverage(totals.Chunks, totals.ChunkTokens)}
}

// Impacts bounds the saturations of one term with a byte for each posting, so that a search reads
// neither frequencies nor lengths of the documents that it rules out. It is reused between terms.
type Impacts struct {
	// MaxImpact*TitleStep bounds the saturation in every title, and an impact times TitleStep in its
	// own. ChunkStep is the same for chunks.
	TitleStep, ChunkStep float64
	Titles               TitleImpacts
	// Chunks has an element for each posting, and none is 0. If IsDense, it has one for each document,
	// which is 0 unless the document has a posting. Its capacity exceeds its length by a word or more.
	Chunks  []byte
	IsDense bool

	cursor  *Cursor
	encoder impactEncoder
}

// TitleImpacts lists the documents whose title contains a term, in increasing order.
type TitleImpacts []byte

// GetCount returns the number of documents.
func (t TitleImpacts) GetCount() int { return len(t) / titleEntrySize }

// Get returns the document at index, and its impact.
func (t TitleImpacts) Get(index int) (document, impact uint32) {
	entry := getUint32(t, index)
	return entry >> 8, entry & MaxImpact
}

// FindIndex returns the first index, from the given one on, whose document is at least target, or GetCount.
func (t TitleImpacts) FindIndex(index int, target uint32) int {
	count := 0 // of the documents from index on that may be below target
	for ; index+count < t.GetCount() && getUint32(t, index+count)>>8 < target; count = 4*count + 3 {
		index += count + 1
	}
	for count = min(count, t.GetCount()-index); count > 0; count /= 2 {
		index += (count - count/2) & maskBelow(getUint32(t, index+count/2)>>8, target)
	}
	return index
}

func isDense(postingCount, documentCount int) bool {
	return postingCount >= minStoredPostings && postingCount*denseShare >= documentCount
}

// getImpactsSize returns the size of a term's encoded impacts.
func getImpactsSize(postingCount, titleCount, documentCount int) int {
	if isDense(postingCount, documentCount) {
		postingCount = documentCount
	}
	return impactHeaderSize + titleEntrySize*titleCount + postingCount
}

// Load makes m describe the term of c under the given saturations. It may move c.
func (m *Impacts) Load(c *Cursor, saturations *FieldSaturations) {
	m.cursor = c
	encoded, reference, table := c.impacts, &c.segment.saturations, &c.segment.documents
	if encoded == nil {
		postings := c.LoadPostings(0)
		m.encoder.buffer.reset()
		m.encoder.appendImpacts(&m.encoder.buffer, &postings, c.GetTitleCount(), table, saturations)
		encoded, reference = m.encoder.buffer.getBytes(), saturations
	}
	m.TitleStep = float64(math.Float32frombits(getUint32(encoded, 0))) * saturations.Title.computeMaxRatio(&reference.Title) / MaxImpact
	m.ChunkStep = float64(math.Float32frombits(getUint32(encoded, 1))) * saturations.Chunk.computeMaxRatio(&reference.Chunk) / (MaxImpact - HasTitleFlag)
	titlesEnd := impactHeaderSize + titleEntrySize*c.GetTitleCount()
	m.Titles, m.Chunks, m.IsDense = encoded[impactHeaderSize:titlesEnd], encoded[titlesEnd:], isDense(c.postingCount, table.count)
}

// Release drops m's references to its segment.
func (m *Impacts) Release() { m.Titles, m.Chunks = nil, nil }

// impactEncoder holds the buffers for computing impacts.
type impactEncoder struct {
	titleBounds, chunkBounds []float32
	buffer                   bitWriter
}

// appendImpacts appends the impacts of postings, of which titleCount have a title occurrence.
func (e *impactEncoder) appendImpacts(w *bitWriter, postings *Postings, titleCount int, table *documentTable, saturations *FieldSaturations) {
	e.chunkBounds, e.titleBounds = resize(e.chunkBounds, len(postings.Documents)), e.titleBounds[:0]
	// Non-negative floats are ordered like their bits, and an integer maximum needs no NaN handling.
	var maxTitleBits, maxChunkBits uint32
	for i, document := range postings.Documents {
		titleLength, maxChunkLength := table.getLengths(document)
		var bound float32
		if frequency, peak := postings.Get(i).GetChunkBound(); frequency != 0 {
			bound = float32(saturations.Chunk.ComputeBound(float64(frequency), float64(peak), float64(maxChunkLength)))
		}
		e.chunkBounds[i], maxChunkBits = bound, max(maxChunkBits, math.Float32bits(bound))
		if frequency := float64(postings.titleFrequencies[i]); frequency != 0 {
			bound = float32(saturations.Title.ComputeBound(frequency, frequency, float64(titleLength)))
			e.titleBounds, maxTitleBits = append(e.titleBounds, bound), max(maxTitleBits, math.Float32bits(bound))
		}
	}

	encoded := w.extend(getImpactsSize(len(postings.Documents), titleCount, table.count))
	binary.LittleEndian.PutUint64(encoded, uint64(maxTitleBits)|uint64(maxChunkBits)<<32)
	titles, chunks := encoded[impactHeaderSize:], encoded[impactHeaderSize+titleEntrySize*titleCount:]
	clear(chunks)
	const chunkLevels = MaxImpact >> 1
	titleScale, chunkScale := computeScale(MaxImpact, maxTitleBits), computeScale(chunkLevels, maxChunkBits)
	titleBounds, indexesByDocument := e.titleBounds, isDense(len(postings.Documents), table.count)
	for i, document := range postings.Documents {
		impact := min(uint32(e.chunkBounds[i]*chunkScale)+1, chunkLevels) << 1
		if postings.titleFrequencies[i] != 0 {
			binary.LittleEndian.PutUint32(titles, document<<8|min(uint32(titleBounds[0]*titleScale)+1, MaxImpact))
			titles, titleBounds, impact = titles[titleEntrySize:], titleBounds[1:], impact|HasTitleFlag
		}
		if indexesByDocument {
			i = int(document)
		}
		chunks[i] = byte(impact)
	}
}

// computeScale returns the factor that turns the float with maxBits into levelCount.
func computeScale(levelCount float32, maxBits uint32) float32 {
	if maxBits == 0 {
		return 0
	}
	return levelCount / math.Float32frombits(maxBits)
}

// getDenseImpacts returns a dense term's chunk impact in each document, and nil for any other term.
func (c *Cursor) getDenseImpacts() []byte {
	if documentCount := c.segment.documents.count; isDense(c.postingCount, documentCount) {
		return c.impacts[len(c.impacts)-documentCount:]
	}
	return nil
}

// HasPosting reports whether document contains the term. It may move c.
func (c *Cursor) HasPosting(document uint32) bool {
	if impacts := c.getDenseImpacts(); impacts != nil {
		return impacts[document] != 0
	}
	return c.Seek(document) == document
}

// IntersectDense reports whether the term is dense, and then removes the documents without it from a bitmap.
func (c *Cursor) IntersectDense(documents []uint64) bool {
	impacts := c.getDenseImpacts()
	for i := 0; impacts != nil && i < len(documents); i++ {
		for word := documents[i]; word != 0; word &= word - 1 {
			offset := bits.TrailingZeros64(word)
			documents[i] &^= (uint64(impacts[64*i+offset]) - 1) >> 63 << offset
		}
	}
	return impacts != nil
}
