package search

import (
	"cmp"
	"flag"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/bits-and-blooms/bitset"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

var sectionSeedCount = flag.Uint64("section-seeds", 40, "corpora of TestUnreadableSectionsChangeNoAnswer")

// sectionedIndex has documents by ordinal, and the sections that a user may read in each.
type sectionedIndex struct {
	documents []segment.Document
	readable  []document.SectionSet
	index     *Index
}

func (x *sectionedIndex) addDocument(text segment.Document, readable document.SectionSet) {
	x.documents, x.readable = append(x.documents, text), append(x.readable, readable)
}

func (x *sectionedIndex) buildSegments(scheme *analysis.Scheme, segmentSize int) {
	builder, ordinals := segment.NewBuilder(scheme), []Ordinal{}
	x.index = NewIndex()
	for i, next := range x.documents {
		builder.Add(next)
		if ordinals = append(ordinals, Ordinal(i)); len(ordinals) == segmentSize || i+1 == len(x.documents) {
			x.index.Add(builder.Finish(), ordinals)
			ordinals = nil
		}
	}
}

func (x *sectionedIndex) getReadable(ordinal Ordinal) document.SectionSet {
	if sectionCount := len(x.documents[ordinal].Sections); sectionCount > 0 && x.readable[ordinal] == document.NewSectionRange(sectionCount) {
		return document.AllSections
	}
	return x.readable[ordinal]
}

func (x *sectionedIndex) retainReadable(ordinals *bitset.BitSet) error {
	for ordinal := range ordinals.Clone().EachSet() {
		ordinals.SetTo(ordinal, x.readable[ordinal] != 0)
	}
	return nil
}

func (x *sectionedIndex) newLookup(query *parser.Query, mayBePartial bool) *Lookup {
	lookup := x.index.GetView().NewLookup(query.Plan)
	lookup.SetSections(Sections{GetReadable: x.getReadable, RetainReadable: x.retainReadable, MayBePartial: mayBePartial, AreRare: len(query.Terms)%2 == 0})
	return lookup
}

// findHits numbers the section of each hit among the readable ones.
func (x *sectionedIndex) findHits(t *testing.T, lookup *Lookup, options Options) []Hit {
	hits, err := lookup.Search(t.Context(), options)
	require.NoError(t, err)
	for i, hit := range hits {
		require.True(t, hit.SectionNumber == 0 || x.readable[hit.Ordinal].Contains(hit.SectionNumber-1), "%+v", hit)
		require.Equal(t, x.getReadable(hit.Ordinal), hit.ReadableSections)
		hits[i].ReadableSections = 0
		hits[i].SectionNumber = bits.OnesCount32(uint32(x.readable[hit.Ordinal] & document.NewSectionRange(hit.SectionNumber)))
	}
	return append([]Hit{}, hits...)
}

// sectionCorpus has the same documents with all their sections, and with only the readable ones.
type sectionCorpus struct {
	scheme        *analysis.Scheme
	full, reduced sectionedIndex
	reference     *reference.Index
}

func generateSectionCorpus(t *testing.T, random *rand.Rand, documentCount int) *sectionCorpus {
	c := &sectionCorpus{scheme: generateScheme(t, random)}
	if random.IntN(3) == 0 {
		c.scheme = getPreset(t, selectOne(random, "english", "technical"))
	} else {
		c.scheme.Scorer.Boosts = analysis.Boosts{ExactWordBoost: selectOne(random, 0, 0.2), AdjacencyBoost: selectOne(random, 0, 5.0)}
	}
	if random.IntN(4) == 0 {
		c.scheme.Fields = []analysis.AttributeField{{Name: "tags", Boost: 0.5}}
	}
	t.Logf("scheme=%s", c.scheme.EncodeJSON())
	var expected []reference.Document
	for i := range documentCount {
		text := generateDocument(random, fmt.Sprint("d", i))
		full := segment.Document{ID: text.ID, TextTimestamp: 1, Title: []byte(text.Title), Body: []byte(text.Body)}
		reduced, sectionCount := full, selectOne(random, 0, 1, 1, 2, 3, 3, selectOne(random, 2, 2, 2, 2, document.MaxSectionCount))
		readable := document.SectionSet(random.Uint32()) & document.NewSectionRange(sectionCount)
		for index := range sectionCount {
			section := document.Section{Text: []byte(generateText(random, selectOne(random, 1, 12, 12, 80)))}
			if full.Sections = append(full.Sections, section); readable.Contains(index) {
				reduced.Sections, text.Sections = append(reduced.Sections, section), append(text.Sections, string(section.Text))
			}
		}
		c.full.addDocument(full, readable)
		c.reduced.addDocument(reduced, document.NewSectionRange(len(reduced.Sections)))
		expected = append(expected, text)
	}
	c.full.buildSegments(c.scheme, selectOne(random, 3, documentCount/2, documentCount))
	c.reduced.buildSegments(c.scheme, documentCount)
	for _, x := range []*sectionedIndex{&c.full, &c.reduced} {
		for ordinal := documentCount * 9 / 10; ordinal < documentCount; ordinal++ {
			x.index.Remove(Ordinal(ordinal))
		}
	}
	if runMerges(t, c.full.index); random.IntN(2) == 0 {
		require.NoError(t, c.full.index.GetView().segments[0].deriveImpactMaps(t.Context().Err))
	}
	c.reference = reference.NewIndex(c.scheme, expected[:documentCount*9/10])
	return c
}

// checkQuery returns the number of hits in sections.
func (c *sectionCorpus) checkQuery(t *testing.T, text string, matchAny bool, minWordCount int) (sectionHitCount int) {
	query := parser.ParseQuery(c.scheme, text, matchAny)
	query.RequireWords(minWordCount)
	full, reduced := c.full.newLookup(query, true), c.reduced.newLookup(query, false)
	statistics, err := reduced.CollectStatistics()
	require.NoError(t, err)
	counted, err := full.CollectStatistics()
	require.NoError(t, err)
	require.Equal(t, statistics, counted, text)
	var overlay []OverlayMatch
	for i := range query.OverlaySequences {
		overlay = append(overlay, OverlayMatch{SequenceIndex: i, Ordinals: []Ordinal{Ordinal(i), Ordinal(len(text) % 30), Ordinal(3 * i)}})
	}
	require.NoError(t, cmp.Or(full.SetOverlay(overlay, &statistics), reduced.SetOverlay(overlay, &statistics)))
	compareHits := func(options Options) []Hit {
		options.Statistics = statistics
		expected := c.reduced.findHits(t, reduced, options)
		require.Equal(t, expected, c.full.findHits(t, full, options), "%q, matchAny=%t, %+v", text, matchAny, options)
		return expected
	}
	all := compareHits(Options{Limit: len(c.full.documents)})
	// The complete namespace cuts the longest terms by a byte more, and the overlay is from no attribute.
	if !strings.Contains(text, "long") && overlay == nil {
		require.NoError(t, reference.CompareHits(c.reference.SearchWithMinWords(text, matchAny, minWordCount), convertHits(all), len(c.full.documents)), text)
	}
	require.Equal(t, all[:min(len(all), 3)], compareHits(Options{Limit: 3}), text)
	if len(all) > 2 {
		require.Equal(t, all[2:min(len(all), 6)], compareHits(Options{Limit: 4, After: &After{Score: all[1].Score, ID: all[1].ID}}), text)
	}
	getGroup, isListed, leaders := func(ordinal Ordinal) uint64 { return uint64(ordinal%7 + 1) }, map[uint64]bool{}, []Hit{}
	var expectedMatches, matches bitset.BitSet
	for _, hit := range all {
		if hit.Group = getGroup(hit.Ordinal); !isListed[hit.Group] && len(leaders) < 4 {
			isListed[hit.Group], leaders = true, append(leaders, hit)
		}
		expectedMatches.Set(uint(hit.Ordinal))
		sectionHitCount += min(hit.SectionNumber, 1)
	}
	require.Equal(t, leaders, compareHits(Options{Limit: 4, GetGroup: getGroup}), text)
	for _, acceptsEach := range []bool{false, true} {
		require.NoError(t, full.FindMatches(t.Context(), Options{Statistics: statistics}, acceptsEach, &matches))
		require.Zero(t, matches.SymmetricDifferenceCardinality(&expectedMatches), "%q, matchAny=%t", text, matchAny)
	}
	require.Equal(t, all[:min(len(all), 3)], compareHits(Options{Limit: 3, Candidates: &matches}), text)
	sorted := compareHits(Options{Limit: 5, FillPage: func(page Page) error {
		page.OfferTies(nil, &matches)
		return nil
	}})
	slices.SortFunc(all, func(a, b Hit) int { return cmp.Compare(a.ID, b.ID) })
	require.Equal(t, convertHits(all[:min(len(all), 5)]), convertHits(sorted), text)
	return sectionHitCount
}

func (c *sectionCorpus) checkCandidates(t *testing.T, word *pb.Correction, editCount int) {
	query, options := parser.ParseQuery(c.scheme, word.Word, false), Options{Accept: func(Ordinal, uint64) bool { return true }}
	actual, err := c.full.newLookup(query, true).CountCandidates(t.Context(), options, []*pb.Correction{word}, editCount)
	require.NoError(t, err)
	expected, err := c.reference.CountCandidates([]*pb.Correction{word}, editCount)
	require.NoError(t, err)
	require.Equal(t, expected[0].String(), actual[0].String())
}

func TestUnreadableSectionsChangeNoAnswer(t *testing.T) {
	for seed := range *sectionSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 3))
			documentCount := selectOne(random, 30, 30, 300)
			if seed%40 == 0 {
				documentCount = 3000 // Some steps need a segment of this size.
			}
			c, sectionHitCount := generateSectionCorpus(t, random, documentCount), 0
			for range 30 {
				matchAny := random.IntN(2) == 0
				sectionHitCount += c.checkQuery(t, generateQuery(random), matchAny, selectOne(random, 0, 0, 0, 2))
			}
			sectionHitCount += c.checkQuery(t, generateLongQuery(random), true, 0)
			for _, prefixCount := range []int{1, 2, 3, 8} {
				text := selectOne(random, "", generateWord(random))
				for range prefixCount {
					text += fmt.Sprintf(" w%c*", 'a'+random.IntN(26))
				}
				c.checkQuery(t, text, true, 0)
			}
			require.Positive(t, sectionHitCount)
			for _, word := range []string{"waab", "wzzb", "wbaq", "passwrd", "vpnreset"} {
				c.checkCandidates(t, &pb.Correction{Word: word, IsPrefix: random.IntN(4) == 0}, 1)
			}
			table, err := c.full.index.GetView().BuildStatisticsTable(1, NoiseKey{}, func() {})
			require.NoError(t, err)
			expectedTable, err := c.reduced.index.GetView().BuildStatisticsTable(1, NoiseKey{}, func() {})
			require.NoError(t, err)
			require.Equal(t, []uint64{expectedTable.DocumentCount, expectedTable.ChunkTokenCount}, []uint64{table.DocumentCount, table.ChunkTokenCount})
		})
	}
}

func buildSectionedIndex(scheme *analysis.Scheme, readable document.SectionSet, body string, sections ...string) *sectionedIndex {
	x, text := &sectionedIndex{}, segment.Document{ID: "d", Title: []byte("ticket"), Body: []byte(body)}
	for _, section := range sections {
		text.Sections = append(text.Sections, document.Section{Text: []byte(section)})
	}
	x.addDocument(text, readable)
	x.buildSegments(scheme, 1)
	return x
}

func TestLookupWithoutSectionsMatchesNone(t *testing.T) {
	scheme := mustParseScheme(t, `{"analyzer":{"tokenizer":"whitespace","filters":[]}}`)
	view := buildSectionedIndex(scheme, 1, "printer", "refund").index.GetView()
	for _, text := range []string{"refund", "ref*", "\xfdrefund", "\xfd*", "\xfdref*", "\u00fdrefund", `"printer refund"`} {
		require.Empty(t, searchView(t, view, parser.ParseQuery(scheme, text, true), Options{Limit: 1}), "%q", text)
	}
	require.Len(t, searchView(t, view, parser.ParseQuery(scheme, "printer -refund", false), Options{Limit: 1}), 1)
}

func TestNoPhraseMeasuresAnUnreadableSection(t *testing.T) {
	scheme := mustParseScheme(t, `{"analyzer":{"tokenizer":"simple","filters":["stop_english"]}}`)
	x := buildSectionedIndex(scheme, 0b10, "printer", "secret", "refund "+strings.Repeat("the ", segment.MinSectionGap-1)+"approved")
	findHits := func(first string, stopWordCount int, last string) []Hit {
		return x.searchText(t, scheme, `"`+first+strings.Repeat(" the", stopWordCount)+" "+last+`"`)
	}
	for stopWordCount := range 6 * segment.MinSectionGap {
		require.Empty(t, findHits("printer", stopWordCount, "refund"), "stopWordCount=%d", stopWordCount)
	}
	require.Len(t, findHits("refund", segment.MinSectionGap-1, "approved"), 1)
}

func TestTableOfStatisticsOmitsSections(t *testing.T) {
	scheme := getPreset(t, "english")
	buildTable := func(sections ...document.Section) *pb.StatisticsTable {
		x := &sectionedIndex{}
		for i := range 200 {
			x.addDocument(segment.Document{ID: fmt.Sprint(i), Body: []byte("printer jam"), Sections: sections}, 0)
		}
		x.buildSegments(scheme, 100)
		table, err := x.index.GetView().BuildStatisticsTable(1, NoiseKey{}, func() {})
		require.NoError(t, err)
		require.NotEmpty(t, table.Terms)
		return table
	}
	require.Equal(t, buildTable().String(), buildTable(document.Section{Text: []byte("refund for the printer")}).String())
}

func (x *sectionedIndex) searchText(t *testing.T, scheme *analysis.Scheme, text string) []Hit {
	lookup := x.newLookup(parser.ParseQuery(scheme, text, false), true)
	statistics, err := lookup.CollectStatistics()
	require.NoError(t, err)
	return x.findHits(t, lookup, Options{Statistics: statistics, Limit: 1})
}

func TestNoAdjacencyMeasuresAnUnreadableSection(t *testing.T) {
	scheme := getPreset(t, "english")
	full, reduced := buildSectionedIndex(scheme, 0b10, "printer", "secret", "refund"), buildSectionedIndex(scheme, 1, "printer", "refund")
	for stopWordCount := range 6 * segment.MinSectionGap {
		text := "printer" + strings.Repeat(" the", stopWordCount) + " refund"
		require.Equal(t, reduced.searchText(t, scheme, text), full.searchText(t, scheme, text), "stopWordCount=%d", stopWordCount)
	}
}

func TestPartsOfIdentifiersMatchInASectionAsInABody(t *testing.T) {
	scheme, random, matchCount := getPreset(t, "technical"), rand.New(rand.NewPCG(1, 0)), 0
	for range 40 {
		text, _ := generateSpelling(random, 3+random.IntN(8), "", "", "", "_", " ")
		inBody, inSection := buildSectionedIndex(scheme, 0, text), buildSectionedIndex(scheme, 1, "", text)
		for range 20 {
			spelling, _ := generateSpelling(random, 2+random.IntN(3), "", "_", " ")
			query := `"` + spelling + selectOne(random, `"`, `*"`)
			expectedCount := len(inBody.searchText(t, scheme, query))
			require.Len(t, inSection.searchText(t, scheme, query), expectedCount, "%s in %q", query, text)
			matchCount += expectedCount
		}
	}
	require.Greater(t, matchCount, 50)
}
