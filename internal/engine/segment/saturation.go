package segment

import (
	"math"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// minDivisor replaces the divisor Constant + Slope*length where it is 0, as for k1 = 0.
const minDivisor = 1e-9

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

// getDensity returns what each occurrence adds to the density of a term in a title or chunk of length tokens.
func (s *Saturation) getDensity(length uint32) float32 {
	if s.IsBM25 {
		return float32(1 / max(s.Constant+float64(s.Slope*float64(length)), minDivisor))
	}
	return 1 / float32(length)
}

// computeImpact returns the saturation of a density, in units of 1/MaxImpact and rounded up.
func (s *Saturation) computeImpact(density float32) byte {
	if s.IsBM25 {
		return byte(math.Ceil(float64(MaxImpact * (density / (1 + density)))))
	}
	return byte(math.Ceil(float64(MaxImpact * min(float32(math.Sqrt(float64(density))), 1))))
}

// computeMaxRatio bounds s divided by reference, which has another average length and can have another scorer. The result
// MaxImpact makes every impact a bound of 1, which holds for any scorer.
func (s *Saturation) computeMaxRatio(reference *Saturation) float64 {
	ratio := 1.0
	switch {
	case s.IsBM25 && reference.IsBM25:
		// The quotient of the denominators is highest for a frequency of 1, or for an unlimited length.
		if ratio = (1 + reference.Constant) / (1 + s.Constant); reference.Slope > s.Slope {
			ratio = max(ratio, reference.Slope/s.Slope)
		}
	case s.IsBM25:
		// For d = frequency/length, d/(d+Slope) divided by sqrt(d) is highest at d = Slope.
		ratio = 0.5 / math.Sqrt(s.Slope)
	case reference.IsBM25:
		ratio = MaxImpact
	}
	return min(max(ratio, 1), MaxImpact)
}

// FieldSaturations are the saturations of titles and of chunks.
type FieldSaturations struct{ Title, Chunk Saturation }

// NewFieldSaturations scales the saturation for an average length of 1 to the averages of totals.
func NewFieldSaturations(unscaled Saturation, totals Counts) FieldSaturations {
	return FieldSaturations{unscaled.ScaleToAverage(totals.Documents, totals.TitleTokens),
		unscaled.ScaleToAverage(totals.Chunks, totals.ChunkTokens)}
}

// GetImpactSteps returns the factors that turn the impacts of s into bounds of the given saturations.
func (s *Segment) GetImpactSteps(saturations *FieldSaturations) (title, chunk float64) {
	return saturations.Title.computeMaxRatio(&s.saturations.Title) / MaxImpact,
		saturations.Chunk.computeMaxRatio(&s.saturations.Chunk) / MaxImpact
}

// CombineSteps returns the factor that turns a combined impact into a bound of the impacts of title and chunk, each times its step.
// If s was built without a title boost, that holds only for a combined impact of at least 1.
func (s *Segment) CombineSteps(titleStep, chunkStep float64) float64 {
	titleBoost := s.documents.titleBoost
	return max(titleStep/max(titleBoost, minDivisor), chunkStep) * (titleBoost + 1)
}
