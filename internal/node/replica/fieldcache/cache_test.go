package fieldcache

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

const org = "acme"

var vocabulary = strings.Fields("the vpn ann reset Resetting tokens ann@example.com annabel café 東京都 getUserName user_name Wi-Fi wifi 48213 d-7 Müller")

func selectOne[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func generateText(random *rand.Rand, maxWordCount int) string {
	words := make([]string, random.IntN(maxWordCount+1))
	for i := range words {
		words[i] = vocabulary[random.IntN(1+random.IntN(len(vocabulary)))]
	}
	return strings.Join(words, " ")
}

func generateQuery(random *rand.Rand, depth int) (text string) {
	for i := range 1 + random.IntN(3) {
		if word := selectOne(random, vocabulary...); i > 0 {
			text += selectOne(random, " ", " ", " AND ", " OR ")
		} else if depth == 2 && random.IntN(4) == 0 {
			return word
		}
		word := selectOne(random, vocabulary...)
		text += selectOne(random, "", "", "", "", "", "NOT ", "-", "title:")
		if depth > 0 && random.IntN(6) == 0 {
			text += "(" + generateQuery(random, depth-1) + ")"
		} else {
			text += selectOne(random, word, word, word, string([]rune(word)[:3])+"*", `"`+generateText(random, 2)+`"`)
		}
	}
	return text
}

// corpus applies writes to a catalog, an index and a map.
type corpus struct {
	t         testing.TB
	random    *rand.Rand
	scheme    *analysis.Scheme
	catalog   *catalog.Catalog
	index     *search.Index
	builder   *segment.Builder
	added     []search.Ordinal
	timestamp uint64
	documents map[string]modelDocument
}

type modelDocument struct {
	reference.Document
	textTimestamp uint64
	ordinal       search.Ordinal
}

// state is a corpus at one time.
type state struct {
	scheme    *analysis.Scheme
	catalog   *catalog.View
	index     *search.View
	documents map[string]modelDocument
}

func newCorpus(t testing.TB, seed uint64, preset analysis.Preset, fieldsJSON string) *corpus {
	scheme, err := analysis.ParseScheme([]byte(`{"fields":` + fieldsJSON + "," + preset.SchemeJSON[1:]))
	require.NoError(t, err)
	return &corpus{
		t: t, random: rand.New(rand.NewPCG(seed, 1)), scheme: scheme, catalog: catalog.New(), index: search.NewIndex(),
		builder: segment.NewBuilder(scheme), documents: map[string]modelDocument{},
	}
}

// applyWrite stores next, which is a delete if its textTimestamp is 0.
func (c *corpus) applyWrite(next modelDocument) {
	attributesJSON, err := json.Marshal(next.Fields)
	require.NoError(c.t, err)
	attributes, err := attribute.Encode(attributesJSON)
	require.NoError(c.t, err)
	previous, key := c.documents[next.ID], keyspace.GetDocumentKey(org, next.ID)
	c.catalog.ApplyUpdate(store.Update{
		Timestamp: keyspace.Timestamp(c.timestamp), PreviousTextTimestamp: keyspace.Timestamp(previous.textTimestamp),
		Document: store.Document{Key: key, Org: org, ID: next.ID, StoredDocument: &pb.StoredDocument{
			Version: 1, ContentTimestamp: c.timestamp, TextTimestamp: next.textTimestamp, Attributes: attributes,
		}},
	})
	if next.textTimestamp == 0 {
		c.flushSegment()
		c.index.Remove(previous.ordinal)
		delete(c.documents, next.ID)
		return
	}
	ordinal, _, isFound := c.catalog.GetOrg(org).FindDocument(key.DocumentHash, keyspace.Timestamp(next.textTimestamp))
	require.True(c.t, isFound)
	if next.ordinal = search.Ordinal(ordinal); next.textTimestamp != previous.textTimestamp {
		c.builder.Add(segment.Document{ID: next.ID, TextTimestamp: next.textTimestamp, Title: []byte(next.Title), Body: []byte(next.Body)})
		c.added = append(c.added, next.ordinal)
	}
	c.documents[next.ID] = next
}

func (c *corpus) flushSegment() {
	if len(c.added) > 0 {
		c.index.Add(c.builder.Finish(), c.added)
		c.added = nil
	}
}

// writeDocument puts a document, or if it exists may delete it or replace only its attributes.
func (c *corpus) writeDocument(number int) {
	c.timestamp++
	next, exists := c.documents[fmt.Sprint("d-", number)]
	if choice := c.random.IntN(8); exists && choice == 0 {
		next.textTimestamp = 0
	} else if !exists || choice == 1 {
		next.Document = reference.Document{ID: fmt.Sprint("d-", number), Title: generateText(c.random, 2), Body: generateText(c.random, 6)}
		next.textTimestamp = c.timestamp
	}
	next.Fields = map[string][]string{}
	for _, name := range []string{"requester", "tags", "unlisted"} {
		for range c.random.IntN(3) {
			next.Fields[name] = append(next.Fields[name], generateText(c.random, 3))
		}
	}
	c.applyWrite(next)
}

func (c *corpus) pinState() state {
	c.flushSegment()
	return state{c.scheme, c.catalog.GetOrg(org).GetView(), c.index.GetView(), maps.Clone(c.documents)}
}

func (s state) startLookup(t testing.TB, cache *Cache, query *parser.Query) (*search.Lookup, search.Statistics) {
	lookup := s.index.NewLookup(query.Plan)
	statistics, err := lookup.CollectStatistics()
	require.NoError(t, err)
	matches, err := cache.NewMatcher(query, s.catalog, t.Context().Err).FindMatches(t.Context(), query.Plan)
	require.NoError(t, err)
	require.NoError(t, lookup.SetOverlay(matches, &statistics))
	return lookup, statistics
}

func convertHits(hits []search.Hit) (converted []reference.Hit) {
	for _, hit := range hits {
		converted = append(converted, reference.Hit{ID: hit.ID, Score: hit.Score})
	}
	return converted
}

// checkQueries compares searches with the reference, whose scheme has only the fields in scope. It returns the number of hits.
func (s state) checkQueries(t *testing.T, cache *Cache, random *rand.Rand, scope []string, queryCount int) (hitCount int) {
	var documents []reference.Document
	for _, document := range s.documents {
		documents = append(documents, document.Document)
	}
	visible := *s.scheme
	visible.Fields = slices.DeleteFunc(slices.Clone(visible.Fields), func(f analysis.AttributeField) bool { return scope != nil && !slices.Contains(scope, f.Name) })
	referenceIndex := reference.NewIndex(&visible, documents)
	for range queryCount {
		request := &pb.SearchRequest{Query: generateQuery(random, 2), MatchAny: random.IntN(3) == 0, MinMatchingWords: selectOne[uint32](random, 0, 0, 2), AttributeScope: scope}
		if random.IntN(4) == 0 {
			// A long disjunction takes one pass.
			request.Query, request.MatchAny, request.MinMatchingWords = generateText(random, 6)+" a b c d e "+selectOne(random, vocabulary...), true, 0
		}
		query, modulus := parser.ParseRequest(s.scheme, request, parser.Environment{}), selectOne[uint64](random, 1, 1, 3)
		expected := slices.DeleteFunc(referenceIndex.SearchWithMinWords(request.Query, request.MatchAny, int(request.MinMatchingWords)),
			func(hit reference.Hit) bool { return s.documents[hit.ID].textTimestamp%modulus != 0 })
		lookup, statistics := s.startLookup(t, cache, query)
		options := search.Options{Statistics: statistics, Limit: len(documents) + 1, Accept: func(_ search.Ordinal, timestamp uint64) bool { return timestamp%modulus == 0 }}
		if named, exists := s.documents[query.DocumentID]; exists {
			options.Pinned = &search.Pinned{Ordinal: named.ordinal, Score: search.ComputeIDScore(query.Plan, &statistics)}
		}
		if query.DocumentID != "" && query.DocumentID != request.Query {
			continue // The reference knows only the plain spelling of an ID.
		}
		all, err := lookup.Search(t.Context(), options)
		require.NoError(t, cmp.Or(err, reference.CompareHits(expected, convertHits(all), options.Limit)), "%v", request)
		require.True(t, len(all) == 0 || options.Pinned != nil || search.CanMatch(query.Plan, statistics), "%v", request)
		checkListing(t, lookup, options, all)
		checkPages(t, lookup, options, all, selectOne[uint64](random, 0, 7))
		hitCount += len(all)
	}
	return hitCount
}

// checkListing requires that the set of matches and a sorted page agree with all.
func checkListing(t *testing.T, lookup *search.Lookup, options search.Options, all []search.Hit) {
	var matches bitset.BitSet
	require.NoError(t, lookup.FindMatches(t.Context(), options, true, &matches))
	require.EqualValues(t, len(all), matches.Count())
	options.Limit, options.FillPage = 5, func(page search.Page) error {
		page.OfferTies([]byte{1}, &matches)
		return nil
	}
	sorted, err := lookup.Search(t.Context(), options)
	require.NoError(t, err)
	byID := slices.SortedFunc(slices.Values(all), func(a, b search.Hit) int { return cmp.Compare(a.ID, b.ID) })
	require.Equal(t, convertHits(byID[:min(len(byID), 5)]), convertHits(sorted))
}

// checkPages requires that short pages, which prune, equal all bit for bit. A groupCount of 0 turns groups off.
func checkPages(t *testing.T, lookup *search.Lookup, options search.Options, all []search.Hit, groupCount uint64) {
	var groups []uint64
	if options.Limit = 3; groupCount > 0 {
		options.GetGroup = func(ordinal search.Ordinal) uint64 { return 1 + uint64(ordinal)%groupCount }
		hasGroup := map[uint64]bool{}
		all = slices.DeleteFunc(slices.Clone(all), func(hit search.Hit) bool {
			defer func() { hasGroup[options.GetGroup(hit.Ordinal)] = true }()
			return hasGroup[options.GetGroup(hit.Ordinal)]
		})
	}
	for page := range slices.Chunk(all[:min(len(all), 9)], options.Limit) {
		hits, err := lookup.Search(t.Context(), options)
		require.NoError(t, err)
		require.Equal(t, convertHits(page), convertHits(hits))
		for _, hit := range hits {
			groups = append(groups, hit.Group)
		}
		options.After = &search.After{Score: page[len(page)-1].Score, ID: page[len(page)-1].ID, Groups: slices.Sorted(slices.Values(groups))}
	}
}

func TestSearchesOfAnyViewMatchTheReference(t *testing.T) {
	for seed := range uint64(15) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newCorpus(t, seed, analysis.Presets[int(seed)%len(analysis.Presets)], `{"requester": {"boost": 2}, "tags": {}}`)
			documentCount, queryCount, cache := 150, 40, NewCache(1<<30)
			switch seed {
			case 0:
				documentCount, queryCount = catalog.BlockSize+200, 6
			case 1:
				cache = NewCache(weightBytes)
			}
			var states []state
			for _, writeCount := range []int{2 * documentCount, 3, documentCount} {
				for range writeCount {
					c.writeDocument(c.random.IntN(documentCount * (1 + len(states))))
				}
				states = append(states, c.pinState())
			}
			// Concurrent searches move the cache between earlier and later views.
			var readers sync.WaitGroup
			for i, scope := range [][]string{nil, {"tags", "unlisted"}, nil, {"unlisted"}} {
				readers.Go(func() {
					t.Run(fmt.Sprint(i), func(t *testing.T) {
						require.Positive(t, states[i%len(states)].checkQueries(t, cache, rand.New(rand.NewPCG(seed, uint64(i))), scope, queryCount))
					})
				})
			}
			readers.Wait()
		})
	}
}

type allAttributes struct{}

func (allAttributes) HasAttribute(string) bool { return true }

func TestConditionOnAFieldMatchesItsText(t *testing.T) {
	c, cache := newCorpus(t, 1, analysis.Presets[1], `{"requester": {}}`), NewCache(1<<30)
	for id, values := range map[string][]string{"a": {"Ann Smith"}, "b": {"annabel@example.com"}, "c": {"Ann", "Smith"}, "d": {"?"}, "e": nil} {
		c.timestamp++
		c.applyWrite(modelDocument{Document: reference.Document{ID: id, Body: "ann", Fields: map[string][]string{"requester": values, "owner": values}}, textTimestamp: c.timestamp})
	}
	s := c.pinState()
	for text, expected := range map[string]string{
		"requester:ann": "ac", "requester:ANN*": "abc", "requester:ann*,": "abc", `requester:"ann smith"`: "a", `requester:"ann smi*"`: "a", "requester:example.com": "b",
		"-requester:ann": "bde", "requester:(ann smith)": "ac", "requester:(annab* OR smith)": "abc", "requester:?": "d", "requester:*": "abcd", `requester:"*"`: "",
		"requester:nn": "", "owner:ann": "", "owner:Ann*": "c", "requester:annabel OR owner:Smith": "bc",
	} {
		query := parser.ParseRequest(s.scheme, &pb.SearchRequest{Query: text}, parser.Environment{Attributes: allAttributes{}})
		filter, err := query.ParseFilter(nil, time.Time{}, cache.NewMatcher(query, s.catalog, t.Context().Err).NewValueFinder(t.Context()))
		require.NoError(t, err)
		actual := ""
		for _, id := range slices.Sorted(maps.Keys(s.documents)) {
			if document := s.catalog.GetDocument(catalog.Ordinal(s.documents[id].ordinal)); filter.MatchesEncoded(document.GetAttributes()) {
				actual += id
			}
		}
		require.Equal(t, expected, actual, text)
	}
}

func TestReplacedValuesNeitherMatchNorAccumulate(t *testing.T) {
	c, cache := newCorpus(t, 1, analysis.Presets[0], `{"requester": {}}`), NewCache(1<<30)
	for i := range 3 * minValueCount / 2 {
		c.timestamp++
		c.applyWrite(modelDocument{Document: reference.Document{ID: "a", Fields: map[string][]string{"requester": {fmt.Sprint("name", i)}}}, textTimestamp: 1})
		query := parser.ParseRequest(c.scheme, &pb.SearchRequest{Query: fmt.Sprintf("name%d -name%d", i, i-1)}, parser.Environment{})
		lookup, statistics := c.pinState().startLookup(t, cache, query)
		hits, err := lookup.Search(t.Context(), search.Options{Statistics: statistics, Limit: 2})
		require.NoError(t, err)
		require.Len(t, hits, 1)
	}
	entries := slices.Collect(cache.entries.Values())
	require.Len(t, entries, 1)
	require.Less(t, entries[0].index.CountValues(), minValueCount)
}

func TestDerivingAnIndexEndsAtAFailedCheckpoint(t *testing.T) {
	c, cache := newCorpus(t, 1, analysis.Presets[0], `{"requester": {}}`), NewCache(1<<30)
	for number := range minStepWork / documentWork {
		c.writeDocument(number)
	}
	s, query := c.pinState(), parser.ParseRequest(c.scheme, &pb.SearchRequest{Query: "ann"}, parser.Environment{})
	_, err := cache.NewMatcher(query, s.catalog, func() error { return search.ErrStatisticsMismatch }).FindMatches(t.Context(), query.Plan)
	require.ErrorIs(t, err, search.ErrStatisticsMismatch)
	require.Positive(t, s.checkQueries(t, cache, c.random, nil, 4))
}

func TestMatchesAndConditionsReserveTheirMemory(t *testing.T) {
	c := newCorpus(t, 1, analysis.Presets[0], `{"requester": {}}`)
	for number := range 100 {
		c.writeDocument(number)
	}
	query := parser.ParseRequest(c.scheme, &pb.SearchRequest{Query: "ann requester:vpn"}, parser.Environment{Attributes: allAttributes{}})
	matcher, errRefused := NewCache(1<<30).NewMatcher(query, c.pinState().catalog, t.Context().Err), errors.New("no memory")
	matcher.ReserveBytes = func(byteCount int) error {
		require.Positive(t, byteCount)
		return errRefused
	}
	_, err := matcher.FindMatches(t.Context(), query.Plan)
	require.ErrorIs(t, err, errRefused)
	_, err = query.ParseFilter(nil, time.Time{}, matcher.NewValueFinder(t.Context()))
	require.ErrorIs(t, err, errRefused)
}
