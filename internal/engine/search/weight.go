package search

import (
	"math"

	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/queryplan"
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

// maxExactCount is the highest count to which a float64 can add a half.
const maxExactCount = 1<<52 - 1

// newFieldWeight accepts any statistics, including ones that contradict each other.
func newFieldWeight(scorer *analysis.ScorerConfig, boost float64, unitCount, tokenCount, documentFrequency uint64) fieldWeight {
	n, df := float64(min(max(unitCount, documentFrequency), maxExactCount)), float64(min(documentFrequency, maxExactCount))
	saturation := segment.NewSaturation(scorer).ScaleToAverage(unitCount, tokenCount)
	if !saturation.IsBM25 {
		return fieldWeight{boost * (1 + computeLogRatio(n+1, df+1)), saturation}
	}
	return fieldWeight{boost * computeLogRatio(n+1, df+0.5), saturation}
}

// computeLogRatio returns ln(numerator/denominator) for positive arguments. Unlike the logarithms of package
// math, it has the same bits on every architecture, which cursors rely on.
func computeLogRatio(numerator, denominator float64) float64 {
	_, exponent := math.Frexp(numerator / denominator / math.Sqrt2)
	denominator = math.Ldexp(denominator, exponent)
	// The ratio is now within a factor of sqrt(2) of 1, and its logarithm is 2*artanh(x) with |x| < 0.172.
	x := (numerator - denominator) / (numerator + denominator)
	square, series := float64(x*x), 0.0
	for divisor := 23.0; divisor > 0; divisor -= 2 {
		series = float64(series*square) + 2/divisor
	}
	return float64(float64(exponent)*math.Ln2) + float64(x*series)
}

// computeWeight returns the exact weight.
func (w *fieldWeight) computeWeight(frequency, length uint32) float64 {
	if frequency == 0 {
		return 0
	}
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

// newPrefixWeight returns the weight of a completion, whose inverse document frequency is 1.
func newPrefixWeight(scorer *analysis.ScorerConfig, statistics *Statistics) termWeight {
	saturation := segment.NewSaturation(scorer)
	return termWeight{
		title: fieldWeight{scorer.TitleBoost, saturation.ScaleToAverage(statistics.DocumentCount, statistics.TitleTokenCount)},
		chunk: fieldWeight{1, saturation.ScaleToAverage(statistics.ChunkCount, statistics.ChunkTokenCount)},
	}
}

// termScore is what a term scores by itself in one document, and where it is in its best chunk.
type termScore struct {
	score float64
	match bodyMatch
}

// weighPositions scores a term with the given positions in the document of layout.
func (w *termWeight) weighPositions(layout *segment.Layout, positions []uint32) termScore {
	titleFrequency, positions := layout.CutTitle(positions)
	best, chunkWeight := w.findBestChunk(layout, positions)
	result := termScore{score: w.title.computeWeight(titleFrequency, layout.TitleLength) + chunkWeight}
	if len(positions) > 0 {
		start, _ := layout.GetPositionRange(best.Chunk)
		result.match = bodyMatch{true, best.Chunk, findPosition(positions, start)}
	}
	return result
}

// findBestChunk returns the first chunk in which a term with the given positions of the body has its highest weight.
func (w *termWeight) findBestChunk(layout *segment.Layout, positions []uint32) (best segment.ChunkFrequency, bestWeight float64) {
	for _, chunk := range layout.ComputeChunkFrequencies(positions) {
		if weight := w.chunk.computeWeight(chunk.Frequency, chunk.Length); weight > bestWeight {
			best, bestWeight = chunk, weight
		}
	}
	return best, bestWeight
}

// weighTerm returns the weights of a scored term.
func weighTerm(q *queryplan.Plan, index int, s *Statistics) termWeight {
	return termWeight{
		title: weighField(q, index, q.Scheme.Scorer.TitleBoost, s.DocumentCount, s.TitleTokenCount, s.TitleFrequencies),
		chunk: weighField(q, index, 1, s.ChunkCount, s.ChunkTokenCount, s.ChunkFrequencies),
	}
}

// weighField returns the highest weight among the uses of a term, so their order has no effect.
func weighField(q *queryplan.Plan, index int, boost float64, unitCount, tokenCount uint64, frequencies []uint64) fieldWeight {
	weighTerm := func(term int, weight float64) fieldWeight {
		return newFieldWeight(&q.Scheme.Scorer, weight*boost, unitCount, tokenCount, frequencies[term])
	}
	term := &q.Terms[index]
	result := weighTerm(index, term.Weight)
	for _, use := range term.LimitedUses {
		limit := 0.0
		for _, source := range use.Limit {
			limit += float64(weighTerm(source.Term, source.Weight).factor)
		}
		result.factor = max(result.factor, min(weighTerm(index, use.Weight).factor, limit))
	}
	return result
}

// ComputeIDScore returns the score of the document that Plan.DocumentID names, which is above that of every other match.
func ComputeIDScore(q *queryplan.Plan, statistics *Statistics) float64 {
	if checkStatistics(q, statistics) != nil {
		return 0 // The search fails.
	}
	score := 1 + float64(float64(q.ScoredPrefixCount)*(q.Scheme.Scorer.TitleBoost+1))
	for term := range q.ScoredCount {
		weight := weighTerm(q, term, statistics)
		score += weight.title.factor + weight.chunk.factor
	}
	for sequence := range q.OverlaySequences {
		for field := range q.Fields {
			score += weighOverlayMatch(q, statistics, sequence, field)
		}
	}
	return score
}

// WeighChunks returns the weights by which a search for q with statistics scores a chunk.
func WeighChunks(q *queryplan.Plan, statistics Statistics) (weights queryplan.ChunkWeights, err error) {
	if err := checkStatistics(q, &statistics); err != nil {
		return weights, err
	}
	weights.Prefix = new(newPrefixWeight(&q.Scheme.Scorer, &statistics).chunk).computeWeight
	for term := range q.ScoredCount {
		weights.Terms = append(weights.Terms, new(weighTerm(q, term, &statistics).chunk).computeWeight)
	}
	return weights, nil
}
