package reference

import (
	"math"

	"github.com/genswitch/genswitch/api"
)

// WithTable returns an index of the same documents that scores with the estimates in table, or x if table is nil.
func (x *Index) WithTable(table *api.TableStatistics) *Index {
	if table == nil {
		return x
	}
	estimated := *x
	estimated.titles = statistics{int(table.DocumentCount), int(table.TitleTokenCount), map[string]int{}}
	estimated.chunks = statistics{int(table.ChunkCount), int(table.ChunkTokenCount), map[string]int{}}
	for _, term := range table.Terms {
		estimated.titles.documentFrequencies[term.Term], estimated.chunks.documentFrequencies[term.Term] = int(term.TitleCount), int(term.ChunkCount)
	}
	return &estimated
}

// MeasureTableErrors returns the factors, at least 1, by which table misses the mean lengths of titles and chunks, and the
// share of the chunks that have each of its terms. It omits a term for which both shares are below minShare.
func (x *Index) MeasureTableErrors(table *api.TableStatistics, minShare float64) (titleLength, chunkLength float64, byTerm map[string]float64) {
	estimated, byTerm := x.WithTable(table), map[string]float64{}
	measureError := func(actual, expected float64) float64 {
		if actual == expected {
			return 1
		}
		return math.Max(actual/expected, expected/actual)
	}
	for _, term := range table.Terms {
		if actual, expected := estimated.chunks.getShare(term.Term), x.chunks.getShare(term.Term); max(actual, expected) >= minShare {
			byTerm[term.Term] = measureError(actual, expected)
		}
	}
	return measureError(estimated.titles.getMeanLength(), x.titles.getMeanLength()), measureError(estimated.chunks.getMeanLength(), x.chunks.getMeanLength()), byTerm
}

// GetDocumentCount returns the true number of documents, whatever a table says.
func (x *Index) GetDocumentCount() int { return len(x.documents) }

func (s statistics) getShare(term string) float64 {
	return float64(s.documentFrequencies[term]) / float64(max(s.passageCount, 1))
}

func (s statistics) getMeanLength() float64 {
	return float64(s.tokenCount) / float64(max(s.passageCount, 1))
}
