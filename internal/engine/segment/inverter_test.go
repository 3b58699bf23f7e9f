package segment

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

func TestInverterGroupsTokensAndVariantsByTerm(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var v inverter
	for batch := range 300 {
		termCount, start := 2+random.IntN(2000), uint32(0)
		expected := map[analysis.TermID][]uint32{}
		fieldCount := random.IntN(8)
		if batch%100 == 50 {
			fieldCount = occurrencesPerBlock / 100 // They fill several blocks.
		}
		for range fieldCount {
			var field analysis.Field
			position, gapLimit, variantPercent := uint32(0), []uint32{1, 1, 3, 200}[random.IntN(4)], 40*random.IntN(3)
			for i := range random.Uint32N(400) {
				position += random.Uint32N(gapLimit)
				term := analysis.TermID(random.IntN(termCount))
				field.Terms, field.Positions = append(field.Terms, term), append(field.Positions, position)
				expected[term] = append(expected[term], start+position)
				for term++; int(term) < termCount && random.IntN(100) < variantPercent; term++ {
					field.Variants = append(field.Variants, analysis.FieldVariant{Term: term, TokenIndex: i})
					expected[term] = append(expected[term], start+position)
				}
				position++
			}
			v.addField(&field, start)
			start += position + random.Uint32N(gapLimit)
		}
		terms := v.countTerms(termCount)
		if len(terms) != len(expected) {
			t.Fatalf("%d distinct terms, expected %d", len(terms), len(expected))
		}
		random.Shuffle(len(terms), func(i, j int) { terms[i], terms[j] = terms[j], terms[i] })
		positions, first := v.groupPositions(terms), uint32(0)
		for _, term := range terms {
			end := v.takeEnd(term)
			if !slices.Equal(positions[first:end], expected[term]) {
				t.Fatalf("term=%d: positions=%v, expected %v", term, positions[first:end], expected[term])
			}
			first = end
		}
	}
}

func TestSortTermsIsBytewise(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	var sorter termSorter
	for _, wordCount := range []int{0, 1, 2, 50, 5000} {
		var text []byte
		for range wordCount {
			text = append(text, bytes.Repeat([]byte{0}, 250*random.IntN(2))...)
			for range random.IntN(12) {
				text = append(text, []string{"\x00", "a", "é"}[random.IntN(3)]...)
			}
			text = append(text, ' ')
		}
		analyzer := analysis.NewAnalyzer(&analysis.Scheme{Analyzer: analysis.AnalyzerConfig{Tokenizer: "whitespace"}})
		var field analysis.Field
		analyzer.AnalyzeField(text, &field)
		terms := slices.Compact(slices.Sorted(slices.Values(field.Terms)))
		expected := slices.SortedFunc(slices.Values(terms), func(left, right analysis.TermID) int {
			return bytes.Compare(analyzer.GetTerm(left), analyzer.GetTerm(right))
		})
		if sorter.sortTerms(terms, analyzer); !slices.Equal(terms, expected) {
			t.Errorf("wordCount=%d: the terms are not in bytewise order", wordCount)
		}
	}
}
