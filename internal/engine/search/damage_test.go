package search

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

// A search verifies only the pages that it has read, so it must record every one that decides its answer.
func TestDamagedPageNeverChangesAnAnswer(t *testing.T) {
	const pageSize = 4096
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, documents := rand.New(rand.NewPCG(seed, 4)), make([]reference.Document, 5000)
			for i := range documents {
				documents[i] = generateDocument(random, fmt.Sprint(i))
				documents[i].Body += fmt.Sprintf(" w%x", random.Uint32())
			}
			scheme := generateScheme(t, random)
			intact := buildIndex(scheme, documents...).GetView()
			path := copyToFile(t, intact.sources[0]).GetFile().GetPath()
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			file, err := os.OpenFile(path, os.O_RDWR, 0)
			require.NoError(t, err)
			// A store through a second mapping causes neither a page fault in the search nor a file event.
			writable, err := unix.Mmap(int(file.Fd()), 0, len(content), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
			require.NoError(t, errors.Join(err, file.Close()))
			writePage := func(page []byte, offset int) { copy(writable[offset:], page) }
			var answerCount, detectionCount int
			for offset := 0; offset+pageSize < len(content); offset += pageSize {
				_, entries, err := segment.OpenFile(path)
				require.NoError(t, err)
				require.NoError(t, entries[0].Segment.Verify())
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
			}
			if require.NoError(t, unix.Munmap(writable)); answerCount == 0 || detectionCount == 0 {
				t.Errorf("answerCount=%d, detectionCount=%d, expected some of each", answerCount, detectionCount)
			}
		})
	}
}

// searchAndCount returns the statistics, the hits and, for half of the queries, the count.
func searchAndCount(t *testing.T, view *View, query *Query, afterStatistics func()) ([]any, error) {
	lookup := view.NewLookup(query)
	statistics, err := lookup.CollectStatistics()
	if err != nil {
		return nil, err
	}
	afterStatistics()
	options := Options{Statistics: statistics, Limit: 5, Accept: func(_ Ordinal, timestamp uint64) bool { return timestamp == 0 }}
	if len(query.terms)%2 == 0 {
		hits, count, err := lookup.SearchAndCount(t.Context(), options)
		return []any{statistics, hits, count}, err
	}
	hits, err := lookup.Search(t.Context(), options)
	return []any{statistics, hits}, err
}
