package search

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

// modelDocument is the expected state of one ordinal.
type modelDocument struct {
	reference.Document
	timestamp uint64
}

// model applies random operations to the indexes of one organization and to a plain map. An ordinal
// belongs to index ordinal % len(indexes).
type model struct {
	generateDocument func(random *rand.Rand, id string) reference.Document
	t                *testing.T
	random           *rand.Rand
	scheme           *analysis.Scheme
	builder          *segment.Builder
	ordinalCount     int // per index
	indexes          []*Index
	merges           [][]*Merge // unfinished, by index
	documents        map[Ordinal]modelDocument
	timestamp        uint64
}

// modelState is a pinned state of a model.
type modelState struct {
	scheme    *analysis.Scheme
	views     []*View
	documents map[Ordinal]modelDocument
}

func newModel(t *testing.T, seed uint64, ordinalCount, indexCount int) *model {
	random := rand.New(rand.NewPCG(seed, 1))
	scheme := generateScheme(t, random)
	t.Logf("seed=%d, scheme=%s", seed, scheme.EncodeJSON())
	m := &model{
		t: t, random: random, scheme: scheme, builder: segment.NewBuilder(scheme), ordinalCount: ordinalCount,
		merges: make([][]*Merge, indexCount), documents: map[Ordinal]modelDocument{}, generateDocument: generateDocument,
	}
	for range indexCount {
		m.indexes = append(m.indexes, NewIndex())
	}
	return m
}

func (m *model) drawOrdinal(part int) Ordinal {
	return Ordinal(m.random.IntN(m.ordinalCount)*len(m.indexes) + part)
}

func (m *model) addBatch(part, documentCount int) {
	ordinals := make([]Ordinal, documentCount)
	for i := range ordinals {
		m.timestamp++
		ordinals[i] = m.drawOrdinal(part)
		document := m.generateDocument(m.random, fmt.Sprintf("d%d", ordinals[i]))
		m.builder.Add(segment.Document{
			ID: document.ID, KeyHash: ^m.timestamp, TextTimestamp: m.timestamp, Title: []byte(document.Title), Body: []byte(document.Body),
		})
		if m.random.IntN(20) == 0 {
			ordinals[i] = NoOrdinal
		} else {
			m.documents[ordinals[i]] = modelDocument{document, m.timestamp}
		}
	}
	m.indexes[part].Add(m.builder.Finish(), ordinals)
}

func (m *model) applyOperation() {
	part := m.random.IntN(len(m.indexes))
	index := m.indexes[part]
	segments := slices.Collect(index.GetView().GetSegments())
	switch choice := m.random.IntN(100); {
	case choice < 45:
		m.addBatch(part, selectOne(m.random, 0, 1, 1, 1, 1, 1, 2, 5, 5, m.ordinalCount/8))
	case choice < 65:
		for range selectOne(m.random, 1, 1, 3, m.ordinalCount/20) {
			ordinal := m.drawOrdinal(part)
			if actual, expected := index.GetTextTimestamp(ordinal), m.documents[ordinal].timestamp; actual != expected {
				m.t.Fatalf("GetTextTimestamp(%d)=%d, expected %d", ordinal, actual, expected)
			}
			index.Remove(ordinal)
			delete(m.documents, ordinal)
		}
	case choice < 85:
		if merge := index.PlanMerge(); merge != nil {
			m.merges[part] = append(m.merges[part], merge)
		}
	case choice < 95 && len(m.merges[part]) > 0:
		merge := m.merges[part][0]
		m.merges[part] = m.merges[part][1:]
		if m.random.IntN(8) > 0 {
			merge.GetAudienceKey = func(ordinal Ordinal) uint32 { return uint32(ordinal) % 11 }
			require.NoError(m.t, merge.Run())
		}
		index.FinishMerge(merge)
	case choice >= 95 && choice < 99 && len(segments) > 0:
		old := selectOne(m.random, segments...)
		index.ReplaceSegment(old, copyToFile(m.t, old))
	case choice == 99 && len(segments) > 0:
		for _, ordinal := range index.RemoveSegment(selectOne(m.random, segments...)) {
			delete(m.documents, ordinal)
		}
	}
}

func (m *model) pinState() modelState {
	state := modelState{scheme: m.scheme, documents: maps.Clone(m.documents)}
	for _, index := range m.indexes {
		state.views = append(state.views, index.GetView())
	}
	return state
}

// searchViews scores every view with the sum of their statistics and merges the pages.
func (s modelState) searchViews(t *testing.T, query *parser.Query, options Options, listsAccepted bool) ([]Hit, Statistics) {
	sum := &options.Statistics
	sum.TitleFrequencies, sum.ChunkFrequencies = make([]uint64, query.ScoredCount), make([]uint64, query.ScoredCount)
	for _, view := range s.views {
		part, err := view.NewLookup(query.Plan).CollectStatistics()
		require.NoError(t, err)
		sum.DocumentCount += part.DocumentCount
		sum.TitleTokenCount += part.TitleTokenCount
		sum.ChunkCount += part.ChunkCount
		sum.ChunkTokenCount += part.ChunkTokenCount
		for i := range query.ScoredCount {
			sum.TitleFrequencies[i] += part.TitleFrequencies[i]
			sum.ChunkFrequencies[i] += part.ChunkFrequencies[i]
		}
	}
	var hits []Hit
	for _, view := range s.views {
		options.Grants = newTestGrants(view, options.Accept, listsAccepted)
		page, err := view.NewLookup(query.Plan).Search(t.Context(), options)
		require.NoError(t, err)
		hits = append(hits, page...)
	}
	slices.SortFunc(hits, func(left, right Hit) int {
		return cmp.Or(cmp.Compare(right.Score, left.Score), strings.Compare(left.ID, right.ID))
	})
	return hits[:min(len(hits), options.Limit)], *sum
}

func (s modelState) checkDocuments(t *testing.T) {
	documentCount := 0
	for _, view := range s.views {
		for actual := range view.GetDocuments() {
			documentCount++
			expected := s.documents[actual.Ordinal]
			if actual.ReadID() != expected.ID || actual.TextTimestamp != expected.timestamp || actual.KeyHash != ^expected.timestamp {
				t.Fatalf("document=%+v, expected ID=%q, timestamp=%d", actual, expected.ID, expected.timestamp)
			}
		}
	}
	if documentCount != len(s.documents) {
		t.Fatalf("documentCount=%d, expected %d", documentCount, len(s.documents))
	}
}

// checkQueries compares random queries with the reference, and bit for bit with an exhaustive search
// of a single fresh segment. It returns the number of hits.
func (s modelState) checkQueries(t *testing.T, random *rand.Rand, queryCount int) (hitCount int) {
	var documents []reference.Document
	byID := map[string]modelDocument{}
	for _, ordinal := range slices.Sorted(maps.Keys(s.documents)) {
		document := s.documents[ordinal]
		documents, byID[document.ID] = append(documents, document.Document), document
	}
	referenceIndex, fresh := reference.NewIndex(s.scheme, documents), buildIndex(s.scheme, documents...).GetView()
	for i := range queryCount {
		for _, view := range s.views {
			for j := 0; i == queryCount/2 && j < len(view.segments); j++ {
				require.NoError(t, view.segments[j].deriveImpactMaps(t.Context().Err))
			}
		}
		text, matchAny, modulus := generateQuery(random), random.IntN(2) == 0, selectOne[uint64](random, 1, 1, 2, 30)
		query, description := parser.ParseQuery(s.scheme, text, matchAny), fmt.Sprintf("query=%q, matchAny=%t", text, matchAny)
		minWordCount := selectOne(random, 0, 0, 0, 1, 2, 5)
		query.RequireWords(minWordCount)
		isRejected := func(hit reference.Hit) bool { return byID[hit.ID].timestamp%modulus != 0 }
		exhaustive := slices.DeleteFunc(convertHits(searchView(t, fresh, query, Options{Limit: len(documents) + 1})), isRejected)
		expectedHits := slices.DeleteFunc(referenceIndex.SearchWithMinWords(text, matchAny, minWordCount), isRejected)
		if err := reference.CompareHits(expectedHits, exhaustive, len(documents)); err != nil {
			t.Fatalf("%s: %v", description, err)
		}
		expectedStatistics, err := fresh.NewLookup(query.Plan).CollectStatistics()
		require.NoError(t, err)
		if len(exhaustive) > 0 && !CanMatch(query.Plan, expectedStatistics) {
			t.Fatalf("%s: CanMatch is false for %d matches", description, len(exhaustive))
		}
		options := Options{Limit: selectOne(random, 1, 3, 10, 50), Accept: func(ordinal Ordinal, timestamp uint64) bool {
			if expected := s.documents[ordinal].timestamp; timestamp != expected {
				t.Errorf("Accept(%d, %d), expected timestamp=%d", ordinal, timestamp, expected)
			}
			return timestamp%modulus == 0
		}}
		options.Statistics = expectedStatistics
		s.checkCountAndSort(t, query, options, exhaustive)
		options.Statistics = Statistics{}
		for page := range 3 {
			hits, statistics := s.searchViews(t, query, options, (len(text)+page)%2 == 0)
			if !reflect.DeepEqual(statistics, expectedStatistics) {
				t.Fatalf("%s: statistics=%+v, expected %+v", description, statistics, expectedStatistics)
			}
			if expected := exhaustive[:min(len(exhaustive), options.Limit)]; !slices.Equal(convertHits(hits), expected) {
				t.Fatalf("%s, page=%d: hits=%v, expected %v", description, page, hits, expected)
			}
			if len(hits) == 0 {
				break
			}
			bounded := options
			bounded.MinScore = hits[len(hits)/2].Score
			isBelow := func(hit Hit) bool { return hit.Score < bounded.MinScore }
			boundedHits, _ := s.searchViews(t, query, bounded, page == 1)
			if actual, expected := convertHits(slices.DeleteFunc(boundedHits,
				isBelow)), convertHits(slices.DeleteFunc(slices.Clone(hits), isBelow)); !slices.Equal(actual, expected) {
				t.Fatalf("%s, page=%d, MinScore=%g: hits=%v, expected %v", description, page, bounded.MinScore, actual, expected)
			}
			last := hits[len(hits)-1]
			checkSnippet(t, testQuery{query, text, matchAny}, last, s.documents[last.Ordinal].Body)
			checkTitleHighlights(t, testQuery{query, text, matchAny}, s.documents[last.Ordinal].Title)
			exhaustive, options.After, hitCount = exhaustive[len(hits):], &After{Score: last.Score, ID: last.ID}, hitCount+len(hits)
		}
	}
	return hitCount
}

func TestRandomOperationsMatchReference(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed, 20+int(seed%4)*60, 1+int(seed%3))
			var states []modelState
			for range 3 {
				for range 150 {
					m.applyOperation()
				}
				states = append(states, m.pinState())
			}
			// The order makes views both older and newer than the cached dead counts.
			hitCount := 0
			for _, i := range []int{1, 2, 0} {
				states[i].checkDocuments(t)
				hitCount += states[i].checkQueries(t, m.random, 35)
			}
			if hitCount == 0 {
				t.Error("hitCount=0, expected some queries to match")
			}
		})
	}
}

// TestLargeSegmentsMatchReference covers skip tables and stored impacts.
func TestLargeSegmentsMatchReference(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, 100+seed, 20_000, 1)
			m.addBatch(0, 4500)
			m.addBatch(0, 300)
			older := m.pinState()
			m.addBatch(0, 20)
			m.pinState().checkQueries(t, m.random, 40)
			older.checkQueries(t, m.random, 14)
		})
	}
}

// TestUnequalSegmentsMatchReference covers scans of several windows, and impacts that were stored for
// average lengths far from the organization's.
func TestUnequalSegmentsMatchReference(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, 300+seed, 200_000, 1)
			for _, batch := range []struct{ documentCount, maxWordCount int }{{150, 600}, {3 * windowSize, 2}, {200, 20}} {
				m.generateDocument = func(random *rand.Rand, id string) reference.Document {
					return reference.Document{ID: id, Title: generateText(random, 1+batch.maxWordCount/10),
						Body: generateText(random, batch.maxWordCount)}
				}
				m.addBatch(0, batch.documentCount)
			}
			m.pinState().checkQueries(t, m.random, 20)
		})
	}
}

func TestViewsAreReadDuringChanges(t *testing.T) {
	m := newModel(t, 200, 400, 1)
	m.addBatch(0, 600)
	var readers sync.WaitGroup
	for reader := range uint64(12) {
		state, merge := m.pinState(), m.indexes[0].PlanMerge()
		readers.Go(func() {
			t.Run(fmt.Sprint(reader), func(t *testing.T) { state.checkQueries(t, rand.New(rand.NewPCG(reader, 2)), 15) })
		})
		mergeError := make(chan error, 1)
		if merge != nil {
			go func() { mergeError <- merge.Run() }()
		}
		for range 15 {
			m.applyOperation()
		}
		if merge != nil {
			require.NoError(t, <-mergeError)
			m.indexes[0].FinishMerge(merge)
		}
	}
	readers.Wait()
	m.pinState().checkDocuments(t)
}
