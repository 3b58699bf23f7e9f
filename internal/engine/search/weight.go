package search

import (
	"math"

	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/segment"
)

// fieldWeight computes the weight of one term in titles or in chunks. Weights are never negative.
//
// Explicit conversions keep the compiler from fusing multiplications with additions in scores,
// which would round differently on some architectures.
type fieldWeight struct {
	factor float64 // inverse document frequency, times the boost
	segment.Saturation
}

// newFieldWeight accepts any statistics, including ones that contradict each other.
func newFieldWeight(scorer *analysis.ScorerConfig, boost float64, unitCount, tokenCount, documentFrequency uint64) fieldWeight {
	n, df := float64(max(unitCount, documentFrequency)), float64(documentFrequency)
	saturation := segment.NewSaturation(scorer).ScaleToAverage(unitCount, tokenCount)
	if !saturation.IsBM25 {
		return fieldWeight{boost * (1 + math.Log((n+1)/(df+1))), saturation}
	}
	return fieldWeight{boost * math.Log1p((n-df+0.5)/(df+0.5)), saturation}
}

// computeWeight returns the exact weight. Both arguments must be positive.
func (w *fieldWeight) computeWeight(frequency, length uint32) float64 {
	tf := float64(frequency)
	if w.IsBM25 {
		return w.factor * tf / (tf + w.Constant + float64(w.Slope*float64(length)))
	}
	return float64(w.factor * math.Sqrt(tf/float64(length)))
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
	return w.chunk.factor * w.chunk.ComputeBound(float64(frequency), float64(peak), float64(maxChunkLength))
}
