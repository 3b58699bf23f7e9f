package search

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/blockcache"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

// buildRandomView returns one segment that spans many blocks.
func buildRandomView(random *rand.Rand, scheme *analysis.Scheme, documentCount int) *View {
	documents := make([]reference.Document, documentCount)
	for i := range documents {
		documents[i] = generateDocument(random, fmt.Sprint(i))
		documents[i].Body += fmt.Sprintf(" w%x", random.Uint32())
	}
	return buildIndex(scheme, documents...).GetView()
}

// The cache holds exactly the bytes that the current read has required, and random ones elsewhere.
func TestSearchesReadOnlyRequiredBytes(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, cache := rand.New(rand.NewPCG(seed, 5)), blockcache.NewWithBlockSize(1)
			evictAll := func() {
				cache.SetLimit(0)
				require.Zero(t, cache.GetResidentBytes())
				cache.SetLimit(math.MaxInt64)
			}
			scheme := generateScheme(t, random)
			built := buildRandomView(random, scheme, 200+int(seed%2)*8000).segments[0]
			onHeap, inFile := NewIndex(), NewIndex()
			onHeap.Add(built.segment, built.ordinals)
			inFile.Add(copyToCachedFile(t, cache, built.segment), built.ordinals)
			for range 100 {
				removed := selectOne(random, built.ordinals...)
				evictAll()
				onHeap.Remove(removed)
				inFile.Remove(removed)
				evictAll()
				query := parseTestQuery(scheme, generateQuery(random), random.IntN(2) == 0)
				actual, err := searchAndCount(t, inFile.GetView(), query.Query, evictAll)
				expected, expectedError := searchAndCount(t, onHeap.GetView(), query.Query, func() {})
				require.NoError(t, errors.Join(err, expectedError), "query=%q", query.text)
				require.Equal(t, expected, actual, "query=%q", query.text)
			}
		})
	}
}

func TestDamagedPageNeverChangesAnAnswer(t *testing.T) {
	const pageSize = 4096
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 4))
			scheme := generateScheme(t, random)
			intact := buildRandomView(random, scheme, 5000)
			path := copyToFile(t, intact.sources[0]).GetFile().GetPath()
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			writable, err := os.OpenFile(path, os.O_RDWR, 0)
			require.NoError(t, err)
			writePage := func(page []byte, offset int) {
				_, err := writable.WriteAt(page, int64(offset))
				require.NoError(t, err)
			}
			var answerCount, detectionCount int
			for offset := 0; offset+pageSize < len(content); offset += pageSize {
				file, entries, err := segment.OpenFile(blockcache.New(), path)
				require.NoError(t, err)
				index, damaged := NewIndex(), slices.Clone(content[offset:][:pageSize])
				index.Add(entries[0].Segment, intact.segments[0].ordinals)
				for i := random.IntN(4); i < pageSize; i += 4 {
					damaged[i] ^= 1
				}
				for queryIndex := range 8 {
					// The first queries meet the damage only after their statistics.
					damagePage := func() { writePage(damaged, offset) }
					if writePage(content[offset:][:pageSize], offset); queryIndex >= 4 {
						damagePage()
					}
					query := parseTestQuery(scheme, generateQuery(random), random.IntN(2) == 0)
					actual, err := searchAndCount(t, index.GetView(), query.Query, damagePage)
					if _, isCorruption := errors.AsType[*segment.CorruptionError](err); isCorruption {
						detectionCount++
						break
					}
					expected, expectedError := searchAndCount(t, intact, query.Query, func() {})
					if require.NoError(t, errors.Join(err, expectedError)); !reflect.DeepEqual(actual, expected) {
						t.Fatalf("offset=%d, query=%q: answer=%v, expected %v", offset, query.text, actual, expected)
					}
					answerCount++
				}
				writePage(content[offset:][:pageSize], offset)
				require.NoError(t, file.Release())
			}
			if require.NoError(t, writable.Close()); answerCount == 0 || detectionCount == 0 {
				t.Errorf("answerCount=%d, detectionCount=%d, expected some of each", answerCount, detectionCount)
			}
		})
	}
}

// searchAndCount returns the statistics, the hits and, for half of the queries, the count.
func searchAndCount(t *testing.T, view *View, query *parser.Query, afterStatistics func()) ([]any, error) {
	lookup := view.NewLookup(query.Plan)
	statistics, err := lookup.CollectStatistics()
	if err != nil {
		return nil, err
	}
	afterStatistics()
	options := Options{Statistics: statistics, Limit: 5, Accept: func(_ Ordinal, timestamp uint64) bool { return timestamp == 0 }}
	if len(query.Terms)%2 == 0 {
		hits, count, err := findHitsAndCount(t, lookup, options)
		return []any{statistics, hits, count}, err
	}
	hits, err := lookup.Search(t.Context(), options)
	return []any{statistics, hits}, err
}
