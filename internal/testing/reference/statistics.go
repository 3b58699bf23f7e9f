package reference

import (
	"math"

	"github.com/genswitch/genswitch/api"
)

// WithStatistics returns an index of the same documents that scores with reported, or x if that is nil.
func (x *Index) WithStatistics(reported *api.ScoringStatistics) *Index {
	if reported == nil {
		return x
	}
	estimated, documentCount, frequencies := *x, int(reported.DocumentCount), map[string]int{}
	for _, term := range reported.Terms {
		frequencies[term.Term] = int(term.DocumentCount)
	}
	estimated.titles = statistics{documentCount, reported.AverageTitleLength * float64(documentCount), frequencies}
	estimated.chunks = statistics{documentCount, reported.AverageChunkLength * float64(documentCount), frequencies}
	return &estimated
}

// OffsetSet has a bit for each of the 16 secret offsets that a term can have.
type OffsetSet uint16

// FindOffsets returns the offsets with which the documents of x give each term the frequency in reported, which is from no table.
// The key "" has those of the totals. An empty set means that a value is wrong.
func (x *Index) FindOffsets(reported *api.ScoringStatistics) map[string]OffsetSet {
	offsets := map[string]OffsetSet{"": 0}
	for totalOffset := range 16 {
		documentCount, titleLength, chunkLength := len(x.documents)+totalOffset%8-4, roundToStep(x.titles.getMeanLength(), 2), roundToStep(x.chunks.getMeanLength(), 2)
		if documentCount < 6 {
			documentCount, titleLength, chunkLength = 6, 6, 96
		}
		// A total is a whole number of tokens, which can lower a mean by 1/DocumentCount.
		lengthError := max(math.Abs(titleLength-reported.AverageTitleLength), math.Abs(chunkLength-reported.AverageChunkLength))
		if uint64(roundToStep(float64(documentCount), 2)) != reported.DocumentCount || lengthError >= 1/float64(reported.DocumentCount) {
			continue
		}
		offsets[""] |= 1 << totalOffset
		for _, term := range reported.Terms {
			offsets[term.Term] |= x.findTermOffsets(term, documentCount)
		}
	}
	return offsets
}

func (x *Index) findTermOffsets(term api.TermStatistics, documentCount int) (offsets OffsetSet) {
	offsetRange := 8
	if documentCount >= 1024 {
		offsetRange = 16
	}
	for offset := range 16 {
		frequency := x.documentCounts[term.Term] + offset%offsetRange - offsetRange/2
		if isRare := frequency < 2+offsetRange/2; isRare && len(term.Term) <= 4 {
			frequency = offsetRange / 4
		} else if isRare {
			frequency = offsetRange / 8
		}
		if uint64(min(roundToStep(float64(frequency), 4), roundToStep(float64(documentCount), 2))) == term.DocumentCount {
			offsets |= 1 << offset
		}
	}
	return offsets
}

// roundToStep divides the range between two powers of 2 into stepCount intervals, and returns the middle of the one that has value.
func roundToStep(value, stepCount float64) float64 {
	power := 1.0
	for 2*power <= value {
		power *= 2
	}
	step := power / stepCount
	return (math.Floor(max(value, 1)/step) + 0.5) * step
}

// IsRoundedEstimate reports whether total is the rounding of some value within a factor of maxError of exact.
func IsRoundedEstimate(total, exact, maxError float64) bool {
	return total >= math.Floor(roundToStep(exact/maxError, 2)) && total <= roundToStep(exact*maxError, 2)
}

// TableErrors are the factors, at least 1, by which a table misses the true values.
type TableErrors struct {
	DocumentCount, TitleLength, ChunkLength float64
	// TermShares are those of the share of the documents that have each term.
	TermShares map[string]float64
}

// MeasureTableErrors omits a term whose true and estimated share are both below minShare.
func (x *Index) MeasureTableErrors(table *api.ScoringStatistics, minShare float64) TableErrors {
	measureError := func(actual, expected float64) float64 { return math.Max(actual/expected, expected/actual) }
	measured := TableErrors{
		DocumentCount: measureError(float64(table.DocumentCount), float64(len(x.documents))),
		TitleLength:   measureError(table.AverageTitleLength, max(x.titles.getMeanLength(), 1)),
		ChunkLength:   measureError(table.AverageChunkLength, max(x.chunks.getMeanLength(), 1)),
		TermShares:    map[string]float64{},
	}
	for _, term := range table.Terms {
		actual, expected := float64(term.DocumentCount)/float64(table.DocumentCount), float64(x.documentCounts[term.Term])/float64(len(x.documents))
		if max(actual, expected) >= minShare {
			measured.TermShares[term.Term] = measureError(actual, expected)
		}
	}
	return measured
}

// GetDocumentCount returns the true number of documents, whatever a table says.
func (x *Index) GetDocumentCount() int { return len(x.documents) }

// GetMeanChunkLength returns the true mean.
func (x *Index) GetMeanChunkLength() float64 { return x.chunks.getMeanLength() }

func (s statistics) getMeanLength() float64 { return s.tokenCount / float64(max(s.passageCount, 1)) }
