package search

import (
	"math"

	"github.com/genswitch/genswitch/internal/analysis"
	"github.com/genswitch/genswitch/internal/segment"
)

// fieldWeight computes the weight of one term in titles or in chunks. Weights are never negative.
//
// Explicit conversions keep the compiler from fusing multiplications with additions in scores,
// which would round differently on some architectures.
type fieldWeight struct {
	factor float64 // inverse document frequency, times the boost
	isBM25 bool
	// BM25's denominator is frequency + constant + slope*length.
	constant, slope float64
}

// newFieldWeight accepts any statistics, including ones that contradict each other.
func newFieldWeight(scorer *analysis.ScorerConfig, boost float64, unitCount, tokenCount, documentFrequency uint64) fieldWeight {
	n, df := float64(max(unitCount, documentFrequency)), float64(documentFrequency)
	if scorer.Type != analysis.ScorerBM25 {
		return fieldWeight{factor: boost * (1 + math.Log((n+1)/(df+1)))}
	}
	averageLength := float64(max(tokenCount, 1)) / float64(max(unitCount, 1))
	return fieldWeight{
		factor:   boost * math.Log1p((n-df+0.5)/(df+0.5)),
		isBM25:   true,
		constant: scorer.K1 * (1 - scorer.B),
		slope:    scorer.K1 * scorer.B / averageLength,
	}
}

// computeWeight returns the exact weight. Both arguments must be positive.
func (w *fieldWeight) computeWeight(frequency, length uint32) float64 {
	tf := float64(frequency)
	if w.isBM25 {
		return w.factor * tf / (tf + w.constant + float64(w.slope*float64(length)))
	}
	return float64(w.factor * math.Sqrt(tf/float64(length)))
}

// computeBound returns the highest weight for at most frequency occurrences, with a ratio of
// occurrences to tokens of at most peak/length. All arguments must be positive.
func (w *fieldWeight) computeBound(frequency, peak, length float64) float64 {
	if w.isBM25 {
		return w.factor * frequency * peak / ((frequency+w.constant)*peak + w.slope*length*frequency)
	}
	return w.factor * math.Sqrt(peak/length)
}

// computeBlockBound returns the highest weight within bound.
func (w *fieldWeight) computeBlockBound(bound segment.Bound) float64 {
	if bound.MaxFrequency == 0 {
		return 0
	}
	return w.computeBound(float64(bound.MaxFrequency), float64(bound.MaxDensity), 1)
}

// termWeight computes the weights of one term.
type termWeight struct {
	title, chunk fieldWeight
}

// computeTitleWeight returns the posting's exact weight in the title.
func (w *termWeight) computeTitleWeight(posting segment.Posting, titleLength uint32) float64 {
	if posting.TitleFrequency == 0 {
		return 0
	}
	return w.title.computeWeight(posting.TitleFrequency, titleLength)
}

// computeChunkBound bounds the posting's weight in any chunk.
func (w *termWeight) computeChunkBound(posting segment.Posting, maxChunkLength uint32) float64 {
	frequency, peak := posting.GetChunkBound()
	if frequency == 0 {
		return 0
	}
	return w.chunk.computeBound(float64(frequency), float64(peak), float64(maxChunkLength))
}
