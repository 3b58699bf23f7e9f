package segment

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// parametersSize is the encoded size of schemeParameters.
const parametersSize = 20

// schemeParameters are the values of the scheme that reading and merging a segment need.
type schemeParameters struct {
	chunkStride     uint32     // positions between the starts of two chunks of a regular document
	saturation      Saturation // for an average length of 1, with the precision of 32-bit floats
	analysisVersion uint16
	titleBoost      float64 // with the precision of a 32-bit float
}

func newSchemeParameters(scheme *analysis.Scheme) schemeParameters {
	p := schemeParameters{chunkStride: uint32(max(scheme.Chunker.Size-scheme.Chunker.Overlap, 1)), analysisVersion: scheme.GetAnalysisVersion()}
	p.setScorer(&scheme.Scorer)
	return p
}

func (p *schemeParameters) setScorer(scorer *analysis.ScorerConfig) {
	saturation := NewSaturation(scorer)
	saturation.Constant, saturation.Slope = float64(float32(saturation.Constant)), float64(float32(saturation.Slope))
	p.saturation, p.titleBoost = saturation, float64(float32(scorer.TitleBoost))
}

// HasImpactsOf reports whether the impacts of s were computed with the saturation of scorer. Otherwise they are looser bounds.
func (s *Segment) HasImpactsOf(scorer *analysis.ScorerConfig) bool {
	var p schemeParameters
	p.setScorer(scorer)
	return p.saturation == s.documents.saturation
}

// combineImpacts returns the mean of impacts, weighted by the title boost and rounded up.
func (p *schemeParameters) combineImpacts(impacts Impacts) byte {
	return byte(min(math.Ceil((float64(p.titleBoost*float64(impacts.Title))+float64(impacts.Chunk))/(p.titleBoost+1)), MaxImpact))
}

func (p *schemeParameters) encodeParameters(data []byte) {
	scorer := uint32(p.analysisVersion) << 16
	if p.saturation.IsBM25 {
		scorer |= 1
	}
	getBits := func(value float64) uint32 { return math.Float32bits(float32(value)) }
	fields := [...]uint32{p.chunkStride, scorer, getBits(p.saturation.Constant), getBits(p.saturation.Slope), getBits(p.titleBoost)}
	for i, field := range fields {
		binary.LittleEndian.PutUint32(data[4*i:], field)
	}
}

func decodeParameters(data []byte) schemeParameters {
	getFloat := func(index int) float64 { return float64(math.Float32frombits(getUint32(data, index))) }
	scorer := getUint32(data, 1)
	return schemeParameters{getUint32(data, 0), Saturation{uint16(scorer) != 0, getFloat(2), getFloat(3)}, uint16(scorer >> 16),
		getFloat(4)}
}

// CheckAnalysisVersion returns a *CorruptionError if an entry holds another analysis than this program gives for scheme.
func CheckAnalysisVersion(entries []Entry, scheme *analysis.Scheme) error {
	for _, entry := range entries {
		if actual, expected := entry.Segment.documents.analysisVersion, scheme.GetAnalysisVersion(); actual != expected {
			return &CorruptionError{Detail: fmt.Sprintf("analysis version=%d, expected %d", actual, expected)}
		}
	}
	return nil
}
