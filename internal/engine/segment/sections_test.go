package segment

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

func generateSectionedDocuments(seed uint64, count int) []Document {
	random, documents := rand.New(rand.NewPCG(seed, 2)), generateDocuments(seed, count, 200)
	for i := range documents {
		for range []int{0, 0, 1, 1, 3, document.MaxSectionCount}[random.IntN(6)] {
			documents[i].Sections = append(documents[i].Sections, document.Section{Text: generateText(random, 50)})
		}
	}
	return documents
}

func TestEveryWayOfIndexingSectionsWritesTheSameBytes(t *testing.T) {
	for name := range testSchemes {
		t.Run(name, func(t *testing.T) {
			builder, documents := NewBuilder(mustParseScheme(t, name)), generateSectionedDocuments(1, 1500)
			expected := buildSegment(builder, documents)
			for _, added := range documents {
				builder.Add(added)
			}
			require.True(t, bytes.Equal(expected.data, builder.FinishInPlace().data), "the segment in place differs")

			inputs := []MergeInput{{Segment: buildSegment(builder, documents[:700]), Deleted: []uint32{0, 1, 2, 3}}, {Segment: buildSegment(builder, documents[700:])}}
			merged, _, err := Merge(inputs)
			require.NoError(t, err)
			require.True(t, bytes.Equal(buildSegment(builder, documents[4:]).data, merged.data), "the merged segment differs")

			for i, added := range documents[:40] {
				if i%2 == 0 && len(added.Sections) > 0 {
					builder.addRunsWithSections(&added)
				} else {
					builder.Add(added)
				}
			}
			fromRuns := builder.Finish()
			require.True(t, bytes.Equal(buildSegment(builder, documents[:40]).data, fromRuns.data), "the segment from runs differs")
		})
	}
}

func TestCountsOmitSections(t *testing.T) {
	builder, documents := NewBuilder(mustParseScheme(t, "window")), generateSectionedDocuments(2, 100)
	sectioned := buildSegment(builder, documents)
	for i := range documents {
		documents[i].Sections = nil
	}
	plain, totals := buildSegment(builder, documents), Counts{}
	for i := range documents {
		counts := sectioned.GetCounts(i)
		totals.Add(counts)
		counts.SectionChunks = 0
		require.Equal(t, plain.GetCounts(i), counts)
	}
	require.Equal(t, totals, sectioned.GetTotals())
	require.Positive(t, totals.SectionChunks)
}

func TestManyLargeSectionsAreIndexedInRuns(t *testing.T) {
	scheme, err := analysis.ParseScheme([]byte(analysis.Presets[2].SchemeJSON))
	require.NoError(t, err)
	builder, text := NewBuilder(scheme), Document{ID: "d", Body: []byte("printer")}
	for seed := range byte(8) {
		text.Sections = append(text.Sections, document.Section{Text: slices.Concat(generateAttachment(seed, 70_000), []byte{'z', 'a' + seed})})
	}
	require.False(t, builder.TryAdd(text))
	built := buildSegment(builder, []Document{text})
	var postings Postings
	var layout Layout
	layout.Reset(built, 0)
	postings.Reset(built, built.FindTerm([]byte(analysis.CompleteNamespace.FormatTerm("zh"))))
	positions := postings.AppendRange(nil, 0, built.GetPositionCount())
	require.Equal(t, 8, layout.FindSection(positions[len(positions)-1]))
	require.Equal(t, NoTerm, built.FindTerm([]byte("zh")))
}

func TestEmptySectionsFillABatch(t *testing.T) {
	builder, text := NewBuilder(mustParseScheme(t, "window")), Document{ID: "d", Sections: make([]document.Section, document.MaxSectionCount)}
	for range fullPositionCount / (MinSectionGap * (document.MaxSectionCount - 1)) {
		builder.Add(text)
	}
	require.True(t, builder.IsFull(1<<40))
}
