package search

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

func TestLogRatioIsAccurate(t *testing.T) {
	for unitCount := 1.0; unitCount < 1e15; unitCount = math.Ceil(1.3 * unitCount) {
		for frequency := unitCount; frequency >= 1; frequency = math.Floor(frequency / 1.1) {
			actual, expected := computeLogRatio(unitCount+1, frequency+0.5), math.Log1p((unitCount-frequency+0.5)/(frequency+0.5))
			if math.Abs(actual-expected) > 1e-15*expected {
				t.Fatalf("unitCount=%g, frequency=%g: logarithm=%g, expected %g", unitCount, frequency, actual, expected)
			}
		}
	}
}

// A cursor compares scores exactly, and its next page may come from a node of another architecture.
func TestScoresHaveTheSameBitsOnEveryArchitecture(t *testing.T) {
	var scores []byte
	for _, schemeText := range []string{analysis.InitialSchemeJSON, analysis.BenchmarkSchemeJSON} {
		scheme, random := mustParseScheme(t, schemeText), rand.New(rand.NewPCG(1, 1))
		for unitCount := range uint64(300) {
			for frequency := range unitCount + 1 {
				weight := newFieldWeight(&scheme.Scorer, 1.7, unitCount, 37*unitCount+5, frequency)
				scores = binary.LittleEndian.AppendUint64(scores, math.Float64bits(weight.computeWeight(3, 41)))
			}
		}
		generateWords := func(count int) (text string) {
			for range count {
				text += " " + "abcdefghijklmnop"[random.IntN(4):][:1+random.IntN(1+random.IntN(12))]
			}
			return text
		}
		documents := make([]reference.Document, 100)
		for i := range documents {
			documents[i] = reference.Document{ID: fmt.Sprint(i), Title: generateWords(random.IntN(6)),
				Body: generateWords(random.IntN(500))}
		}
		view := buildIndex(scheme, documents...).GetView()
		for range 100 {
			query := parser.ParseQuery(scheme, generateWords(1+random.IntN(5))+selectOne(random, "", "*"), true)
			for _, hit := range searchView(t, view, query, Options{Limit: 20}) {
				scores = binary.LittleEndian.AppendUint64(scores, math.Float64bits(hit.Score))
			}
		}
	}
	if actual, expected := xxh3.Hash(scores), uint64(0xef346555f8557a97); actual != expected {
		t.Errorf("hash of %d scores=%#x, expected %#x", len(scores)/8, actual, expected)
	}
}
