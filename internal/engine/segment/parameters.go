package segment

import (
	"encoding/binary"
	"math"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// parametersSize is the encoded size of schemeParameters.
const parametersSize = 16

// schemeParameters are the values of the scheme that reading and merging a segment need.
type schemeParameters struct {
	chunkStride uint32     // positions between the starts of two chunks of a regular document
	saturation  Saturation // for an average length of 1, with the precision of 32-bit floats
}

func newSchemeParameters(scheme *analysis.Scheme) schemeParameters {
	saturation := NewSaturation(&scheme.Scorer)
	saturation.Constant, saturation.Slope = float64(float32(saturation.Constant)), float64(float32(saturation.Slope))
	return schemeParameters{uint32(max(scheme.Chunker.Size-scheme.Chunker.Overlap, 1)), saturation}
}

func (p *schemeParameters) encodeParameters(data []byte) {
	var scorer uint32
	if p.saturation.IsBM25 {
		scorer = 1
	}
	fields := [...]uint32{p.chunkStride, scorer, math.Float32bits(float32(p.saturation.Constant)), math.Float32bits(float32(p.saturation.Slope))}
	for i, field := range fields {
		binary.LittleEndian.PutUint32(data[4*i:], field)
	}
}

func decodeParameters(data []byte) schemeParameters {
	getFloat := func(index int) float64 { return float64(math.Float32frombits(getUint32(data, index))) }
	return schemeParameters{getUint32(data, 0), Saturation{getUint32(data, 1) != 0, getFloat(2), getFloat(3)}}
}
