package segment

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// expectedPosting is a posting as Scheme.Analyze defines it.
type expectedPosting struct {
	document       uint32
	titleFrequency uint32
	positions      []uint32
	chunks         []ChunkFrequency
}

func invertNaively(scheme *analysis.Scheme, documents []Document) map[string][]*expectedPosting {
	index := map[string][]*expectedPosting{}
	for number, document := range documents {
		getPosting := func(term string) *expectedPosting {
			if list := index[term]; len(list) == 0 || list[len(list)-1].document != uint32(number) {
				index[term] = append(list, &expectedPosting{document: uint32(number)})
			}
			return index[term][len(index[term])-1]
		}
		bodyStart := 0
		for _, token := range scheme.Analyze(document.Title) {
			posting := getPosting(token.Term)
			posting.titleFrequency++
			posting.positions, bodyStart = append(posting.positions, uint32(token.Position)), token.Position+1
		}
		tokens := scheme.Analyze(document.Body)
		for _, token := range tokens {
			posting := getPosting(token.Term)
			posting.positions = append(posting.positions, uint32(bodyStart+token.Position))
		}
		for i, chunk := range scheme.SplitChunks(document.Body, tokens) {
			for _, token := range tokens[chunk.StartToken:chunk.EndToken] {
				posting := getPosting(token.Term)
				if len(posting.chunks) == 0 || posting.chunks[len(posting.chunks)-1].Chunk != uint32(i) {
					posting.chunks = append(posting.chunks,
						ChunkFrequency{uint32(i), uint32(chunk.EndToken - chunk.StartToken), 0})
				}
				posting.chunks[len(posting.chunks)-1].Frequency++
			}
		}
	}
	return index
}

func checkPosting(t *testing.T, s *Segment, postings *Postings, term string, expected *expectedPosting) {
	t.Helper()
	var layout Layout
	layout.Reset(s, expected.document)
	positions := postings.AppendRange(nil, s.GetStart(expected.document), s.GetStart(expected.document+1))
	if documents := slices.Compact(s.FindDocuments(nil, positions)); !slices.Equal(documents, []uint32{expected.document}) {
		t.Fatalf("term=%q: documents=%v, expected %d", term, documents, expected.document)
	}
	titleFrequency, bodyPositions := layout.CutTitle(positions)
	chunks := layout.ComputeChunkFrequencies(bodyPositions)
	for i := range positions {
		positions[i] -= s.GetStart(expected.document)
	}
	if titleFrequency != expected.titleFrequency || !slices.Equal(positions, expected.positions) || !slices.Equal(chunks, expected.chunks) {
		t.Fatalf("term=%q: titleFrequency=%d, positions=%v, chunks=%v, expected %+v", term, titleFrequency, positions, chunks, *expected)
	}
}

func checkSegment(t *testing.T, s *Segment, scheme *analysis.Scheme, documents []Document) {
	t.Helper()
	for i, expected := range documents {
		if string(s.GetID(i)) != expected.ID || s.GetKeyHash(i) != expected.KeyHash || s.GetTextTimestamp(i) != expected.TextTimestamp {
			t.Fatalf("document %d has ID=%q, expected %q with its hash and timestamp", i, s.GetID(i), expected.ID)
		}
	}
	index, random := invertNaively(scheme, documents), rand.New(rand.NewPCG(1, 1))
	terms := slices.Sorted(maps.Keys(index))
	for _, term := range terms {
		for _, probe := range []string{term, term + "\x00", term + "b", term[:len(term)-1], term[:len(term)-1] + "f"} {
			if _, found := findTerm(s, []byte(probe)); found != (index[probe] != nil) {
				t.Fatalf("findTerm(%q)=%t, expected the opposite", probe, found)
			}
		}
		var postings Postings
		postings.Reset(s, s.FindTerm([]byte(term)))
		checkImpacts(t, s, term, scheme, index[term])
		var expectedCounts TermCounts
		positionCount := 0
		for _, expected := range index[term] {
			checkPosting(t, s, &postings, term, expected)
			expectedCounts.Add(TermCounts{uint64(min(expected.titleFrequency, 1)), uint64(len(expected.chunks))})
			positionCount += len(expected.positions)
		}
		if postings.GetCount() != positionCount || postings.Counts != expectedCounts {
			t.Fatalf("term=%q: count=%d, counts=%+v, expected %d and %+v", term, postings.count, postings.Counts, positionCount,
				expectedCounts)
		}
		prefix := term[:1+random.IntN(len(term))]
		var expected []Term
		for _, other := range terms {
			if strings.HasPrefix(other, prefix) {
				expected = append(expected, s.FindTerm([]byte(other)))
			}
		}
		completions := s.FindCompletions([]byte(prefix))
		if actual := completions.TakeTerms(make([]Term, 0, len(terms)+termsPerBlock), 0); !slices.Equal(actual, expected) {
			t.Fatalf("prefix=%q: completions=%v, expected %v", prefix, actual, expected)
		}
	}
}

func TestBuilderMatchesNaiveIndex(t *testing.T) {
	for name := range testSchemes {
		t.Run(name, func(t *testing.T) {
			scheme := mustParseScheme(t, name)
			builder := NewBuilder(scheme)
			for seed, count := range []int{1, 900, 0, 3, 40} {
				documents := generateDocuments(uint64(seed), count, 80)
				checkSegment(t, buildSegment(builder, documents), scheme, documents)
			}
			for _, count := range []int{minBoundedCount, minRankedCount - 1, minRankedCount, 2 * minRankedCount} {
				documents := slices.Repeat([]Document{{ID: "same", Body: []byte("word")}}, count)
				checkSegment(t, buildSegment(builder, documents), scheme, documents)
			}
		})
	}
}

func TestMergeEqualsBuild(t *testing.T) {
	for name := range testSchemes {
		t.Run(name, func(t *testing.T) {
			builder, random := NewBuilder(mustParseScheme(t, name)), rand.New(rand.NewPCG(2, 2))
			for round := range 12 {
				var inputs []MergeInput
				var remaining []Document
				getKey := func(document Document) uint32 { return uint32(len(document.Body) % []int{1, 3, 200}[round%3]) }
				for range 1 + random.IntN(6) {
					documents := generateDocuments(random.Uint64(), []int{0, 1, 7, 700}[random.IntN(4)], 40)
					input, deleteRate := MergeInput{Segment: buildSegment(builder, documents)}, []float64{0, 0.1, 0.9, 1}[random.IntN(4)]
					for i, document := range documents {
						input.AudienceKeys = append(input.AudienceKeys, getKey(document))
						if random.Float64() < deleteRate {
							input.Deleted = append(input.Deleted, uint32(i))
						} else {
							remaining = append(remaining, document)
						}
					}
					inputs = append(inputs, input)
				}
				slices.SortStableFunc(remaining, func(left, right Document) int { return int(getKey(left)) - int(getKey(right)) })
				merged, _, err := Merge(inputs)
				require.NoError(t, err)
				if expected := buildSegment(builder, remaining); !bytes.Equal(merged.data, expected.data) {
					t.Fatalf("round=%d: merged segment of %d bytes differs from the built one of %d", round, merged.GetSize(),
						expected.GetSize())
				}
			}
		})
	}
}

func TestPackedArrayRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	for width := range uint(33) {
		for length := range 20 {
			expected := make([]uint32, length)
			for i := range expected {
				expected[i] = uint32(random.Uint64N(1 << width))
			}
			var w bitWriter
			offset := random.UintN(8)
			w.appendValues([]uint32{0}, offset)
			w.appendValues(expected, width)
			w.extend(2 * wordSize)
			array, actual := packedArray{w.getBytes(), offset, width}, make([]uint32, length)
			if array.unpack(actual); !slices.Equal(actual, expected) {
				t.Fatalf("width=%d, offset=%d: values=%v, expected %v", width, offset, actual, expected)
			}
		}
	}
}

func TestLargeMergeEqualsBuild(t *testing.T) {
	builder, documents := NewBuilder(mustParseScheme(t, "window")), generateDocuments(1, 3000, 60)
	input := MergeInput{Segment: buildSegment(builder, documents)}
	inputs := slices.Repeat([]MergeInput{input}, minLentOutputBytes/input.Segment.GetSize()+1)
	expected := buildSegment(builder, slices.Repeat(documents, len(inputs)))
	for range 2 {
		merged, _, err := Merge(inputs)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected.data, merged.data))
	}
}
