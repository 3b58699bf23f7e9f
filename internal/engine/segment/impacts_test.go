package segment

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// checkImpacts requires the term's impacts to bound its saturations for any average length, and to be
// tight in titles for the segment's own.
func checkImpacts(t *testing.T, s *Segment, location Term, scheme *analysis.Scheme, postings []*expectedPosting) {
	t.Helper()
	const tolerance = 1 + 1e-6
	var cursor Cursor
	var impacts Impacts
	cursor.Reset(s, location)
	for _, totals := range []Counts{s.totals, {1, 1, 1, 1}, {1, 50, 1, 900}} {
		saturations := NewFieldSaturations(NewSaturation(&scheme.Scorer), totals)
		impacts.Load(&cursor, &saturations)
		if count := len(slices.DeleteFunc(slices.Clone(impacts.Chunks), func(impact byte) bool { return impact == 0 })); count != len(postings) {
			t.Fatalf("%d chunk impacts are not 0, expected %d", count, len(postings))
		}
		for i, expected := range postings {
			if impacts.IsDense {
				i = int(expected.document)
			}
			for _, chunk := range expected.chunks {
				actual := saturations.Chunk.ComputeBound(float64(chunk.Frequency), float64(chunk.Frequency), float64(chunk.Length))
				if bound := float64(impacts.Chunks[i]) * impacts.ChunkStep; actual > bound*tolerance {
					t.Fatalf("document=%d, totals=%+v: chunk saturation=%g exceeds bound=%g", expected.document, totals, actual, bound)
				}
			}
			if hasTitle := impacts.Chunks[i]&HasTitleFlag != 0; hasTitle != (expected.titleFrequency != 0) {
				t.Fatalf("document=%d: title flag=%t, titleFrequency=%d", expected.document, hasTitle, expected.titleFrequency)
			} else if !hasTitle {
				continue
			}
			titleLength, _ := s.GetLengths(expected.document)
			actual := saturations.Title.ComputeBound(float64(expected.titleFrequency), float64(expected.titleFrequency), float64(titleLength))
			document, impact := impacts.Titles.Get(impacts.Titles.FindIndex(0, expected.document))
			bound := float64(impact) * impacts.TitleStep
			if document != expected.document || actual > bound*tolerance || totals == s.totals && bound > (actual+impacts.TitleStep)*tolerance {
				t.Fatalf("totals=%+v: document=%d has title bound=%g, expected %d and saturation=%g", totals, document, bound, expected.document, actual)
			}
		}
	}
}

func TestFindOccurrencesEqualsSeek(t *testing.T) {
	builder, random := NewBuilder(mustParseScheme(t, "window")), rand.New(rand.NewPCG(4, 4))
	// The first segment's terms are in its last documents only, so the estimate of a block is far off.
	segments := []*Segment{
		buildSegment(builder, append(make([]Document, 3000), generateDocuments(1, 700, 30)...)), buildSegment(builder, generateDocuments(2, 2000, 30)),
	}
	var finder OccurrenceFinder
	var cursor Cursor
	for _, term := range []string{"t", "te", "tha", "sharedprh"} {
		var requests []OccurrenceRequest
		for range 300 {
			s := segments[random.IntN(len(segments))]
			if location, found := findTerm(s, []byte(term)); found {
				requests = append(requests, OccurrenceRequest{s, location, random.Uint32N(uint32(s.GetDocumentCount())), new(Occurrences)})
			}
		}
		finder.FindOccurrences(requests, new(Prefetcher))
		foundCount := 0
		for _, request := range requests {
			var expected Occurrences
			if cursor.Reset(request.Segment, request.Term); cursor.Seek(request.Document) == request.Document {
				expected, foundCount = cursor.GetOccurrences(), foundCount+1
			}
			if actual := request.Result; actual.Posting != expected.Posting || expected.Positions.Count > 0 && !slices.Equal(actual.Positions.unpack(nil), expected.Positions.unpack(nil)) {
				t.Fatalf("term=%q, document=%d: posting=%+v, expected %+v and its positions", term, request.Document, actual.Posting, expected.Posting)
			}
		}
		if foundCount == 0 {
			t.Errorf("term=%q is in none of the %d requested documents", term, len(requests))
		}
	}
}
