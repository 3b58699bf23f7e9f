package segment

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

func computeSaturation(s Saturation, frequency, length uint32) float64 {
	switch {
	case frequency == 0:
		return 0
	case s.IsBM25:
		return float64(frequency) / (float64(frequency) + s.Constant + s.Slope*float64(length))
	}
	return math.Sqrt(float64(frequency) / float64(length))
}

// checkImpacts requires every stored bound of the term to hold for any average length, and those of
// champions to be tight for the segment's own.
func checkImpacts(t *testing.T, s *Segment, term string, scheme *analysis.Scheme, expectedPostings []*expectedPosting) {
	t.Helper()
	const tolerance = 1 + 1e-6
	var postings Postings
	var layout Layout
	postings.Reset(s, s.FindTerm([]byte(term)))
	completions, boost := s.FindCompletions([]byte(term)), scheme.Scorer.TitleBoost
	for _, totals := range []Counts{s.totals, {1, 1, 1, 1, 0}, {1, 50, 1, 900, 0}} {
		saturations := NewFieldSaturations(NewSaturation(&scheme.Scorer), totals)
		titleStep, chunkStep := s.GetImpactSteps(&saturations)
		for _, expected := range expectedPostings {
			layout.Reset(s, expected.document)
			title, chunk := computeSaturation(saturations.Title, expected.titleFrequency, layout.TitleLength)/titleStep, 0.0
			for _, next := range expected.chunks {
				chunk = max(chunk, computeSaturation(saturations.Chunk, next.Frequency, next.Length)/chunkStep)
			}
			bounds := []Impacts{{Chunk: postings.RestImpact}, postings.MaxImpacts}
			if index := postings.Champions.FindIndex(0, expected.document); index < postings.Champions.GetCount() {
				if document, impacts := postings.Champions.Get(index); document == expected.document {
					if bounds[0] = impacts; totals == s.totals && max(float64(impacts.Title)-title, float64(impacts.Chunk)-chunk) > 1.001 {
						t.Fatalf("term=%q, document=%d: impacts=%+v, expected about %g and %g", term, document, impacts, title, chunk)
					}
				}
			}
			if postings.Levels != nil {
				bounds = append(bounds, postings.GetLevelImpacts(postings.Levels.Get(expected.document)))
			}
			isTooLow := func(bound Impacts) bool {
				return title > float64(bound.Title)*tolerance || chunk > float64(bound.Chunk)*tolerance
			}
			combined := float64(completions.GetMaxCombinedImpact())
			if slices.ContainsFunc(bounds, isTooLow) || (boost*title+chunk)/(boost+1) > combined*tolerance {
				t.Fatalf("term=%q, totals=%+v: bounds=%+v, combined=%g, expected at least %g and %g", term, totals, bounds, combined,
					title, chunk)
			}
		}
	}
}

func TestChampionsOfLargeSegmentsAreRoundedUp(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 4))
	for documentBits := range 24 {
		document, impacts := random.Uint32N(1<<documentBits), Impacts{byte(random.Uint32()), byte(random.Uint32())}
		var w bitWriter
		width := getImpactWidth(1 << documentBits)
		w.appendValues([]uint32{encodeChampion(document, impacts, width)}, 32)
		champions, expected := Champions{w.getBytes(), width}, Impacts{impacts.Title | 0xff>>width, impacts.Chunk | 0xff>>width}
		if actualDocument, actual := champions.Get(champions.FindIndex(0, document)); actualDocument != document || actual != expected {
			t.Errorf("documentBits=%d: champion is %d with %+v, expected %d with %+v", documentBits, actualDocument, actual, document,
				expected)
		}
	}
}

func TestKernelsEqualPortableVersions(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 5))
	for wordCount := range 20 {
		levels, bounds := make(Levels, 32*wordCount), [LevelCount]float32{float32(math.Inf(-1))}
		actual, expected := make([]float32, 64*wordCount), make([]float32, 64*wordCount)
		for range 3 {
			for i := range levels {
				levels[i], bounds[1+i%15] = byte(random.Uint32()), float32(random.IntN(5))
			}
			levels.AddBounds(actual, 0, &bounds)
			addLevelBoundsPortable(expected, levels, &bounds)
		}
		actualWords, expectedWords := slices.Repeat([]uint64{math.MaxUint64}, wordCount), make([]uint64, wordCount)
		MarkSums(actualWords, actual, 6)
		if markSumsPortable(expectedWords, expected, 6); !slices.Equal(actual, expected) || !slices.Equal(actualWords, expectedWords) {
			t.Fatalf("sums=%v, words=%x, expected %v and %x", actual, actualWords, expected, expectedWords)
		}
		width, championCount := uint8(4+wordCount%5), len(levels)/championSize
		selected, expectedSelected := make([]uint32, championCount), make([]uint32, championCount)
		selected = selected[:selectChampions(selected, levels, width, 0.7, 0.3, float32(int(1)<<width)/2)]
		expectedSelected = expectedSelected[:selectChampionsPortable(expectedSelected, levels, width, 0.7, 0.3, float32(int(1)<<width)/2)]
		if !slices.Equal(selected, expectedSelected) {
			t.Fatalf("championCount=%d: selected=%x, expected %x", championCount, selected, expectedSelected)
		}
	}
}
