package segment

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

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

func checkPosting(t *testing.T, s *Segment, cursor *Cursor, term string, expected *expectedPosting) {
	t.Helper()
	var layout Layout
	layout.Reset(s, expected.document)
	posting, positions := cursor.GetPosting(), cursor.GetPositions()
	chunks := layout.ComputeChunkFrequencies(positions)
	if posting.TitleFrequency != expected.titleFrequency || !slices.Equal(positions.unpack(nil), expected.positions) || !slices.Equal(chunks, expected.chunks) {
		t.Fatalf("term=%q: posting=%+v, positions=%v, chunks=%v, expected %+v", term, posting, positions.unpack(nil), chunks, *expected)
	}
	frequency, peak := posting.GetChunkBound()
	_, maxChunkLength := s.GetLengths(expected.document)
	for _, chunk := range chunks {
		if chunk.Frequency > frequency || uint64(chunk.Frequency)*uint64(maxChunkLength) > uint64(peak)*uint64(chunk.Length) {
			t.Fatalf("term=%q: chunk=%+v exceeds posting=%+v", term, chunk, posting)
		}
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
	var cursor Cursor
	for _, term := range slices.Sorted(maps.Keys(index)) {
		for _, probe := range []string{term, term + "\x00", term + "b", term[:len(term)-1], term[:len(term)-1] + "f"} {
			if _, found := findTerm(s, []byte(probe)); found != (index[probe] != nil) {
				t.Fatalf("findTerm(%q)=%t, expected the opposite", probe, found)
			}
		}
		postings := index[term]
		location, _ := findTerm(s, []byte(term))
		cursor.Reset(s, location)
		checkImpacts(t, s, location, scheme, postings)
		var expectedCounts TermCounts
		for _, i := range random.Perm(len(postings)) {
			target := uint32(0)
			if i > 0 {
				target = postings[i].document - random.Uint32N(postings[i].document-postings[i-1].document)
			}
			if document := cursor.Seek(target); document != postings[i].document {
				t.Fatalf("term=%q: Seek(%d)=%d, expected %d", term, target, document, postings[i].document)
			}
			checkPosting(t, s, &cursor, term, postings[i])
			expectedCounts.Add(TermCounts{uint64(min(postings[i].titleFrequency, 1)), uint64(len(postings[i].chunks))})
		}
		if count, counts := s.GetTermCounts(location); count != len(postings) || counts != expectedCounts {
			t.Fatalf("term=%q: postingCount=%d, counts=%+v, expected %d and %+v", term, count, counts, len(postings), expectedCounts)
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
			for _, count := range []int{BlockSize - 1, BlockSize, BlockSize + 1, 2 * BlockSize} {
				documents := slices.Repeat([]Document{{ID: "same", Body: []byte("word")}}, count)
				checkSegment(t, buildSegment(builder, documents), scheme, documents)
			}
		})
	}
}

func TestPeakAboveSaturation(t *testing.T) {
	scheme := mustParseScheme(t, "paragraph")
	documents := []Document{{ID: "d", Body: []byte(strings.Repeat("x y ", 2*saturatedPeak) + "\n\nz")}}
	checkSegment(t, buildSegment(NewBuilder(scheme), documents), scheme, documents)
}

func TestMergeEqualsBuild(t *testing.T) {
	for name := range testSchemes {
		t.Run(name, func(t *testing.T) {
			builder, random := NewBuilder(mustParseScheme(t, name)), rand.New(rand.NewPCG(2, 2))
			for round := range 12 {
				var inputs []MergeInput
				var remaining []Document
				for range 1 + random.IntN(6) {
					documents := generateDocuments(random.Uint64(), []int{0, 1, 7, 700}[random.IntN(4)], 40)
					input, deleteRate := MergeInput{Segment: buildSegment(builder, documents)}, []float64{0, 0.1, 0.9, 1}[random.IntN(4)]
					for i, document := range documents {
						if random.Float64() < deleteRate {
							input.Deleted = append(input.Deleted, uint32(i))
						} else {
							remaining = append(remaining, document)
						}
					}
					inputs = append(inputs, input)
				}
				merged, _, err := Merge(inputs)
				requireNoError(t, err)
				if expected := buildSegment(builder, remaining); !bytes.Equal(merged.data, expected.data) {
					t.Fatalf("round=%d: merged segment of %d bytes differs from the built one of %d", round, merged.GetSize(), expected.GetSize())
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
			var source, copied bitWriter
			source.appendValues(expected, width)
			source.extend(2 * wordSize)
			offset := random.UintN(8)
			copied.appendValues([]uint32{0}, offset)
			copied.appendBits(source.getBytes(), 0, uint(length)*width)
			copied.extend(2 * wordSize)
			array, actual := packedArray{copied.getBytes(), offset, width}, make([]uint32, length)
			if array.unpack(actual); !slices.Equal(actual, expected) {
				t.Fatalf("width=%d, offset=%d: values=%v, expected %v", width, offset, actual, expected)
			}
		}
	}
}
