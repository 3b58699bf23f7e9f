package fieldcache

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/search"
	synthetic "github.com/genswitch/genswitch/internal/testing/corpus"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

// loadTickets gives each document one of documentCount/5 requesters, and two of 100 tags, which are words of titles.
func loadTickets(b *testing.B, source synthetic.Source) state {
	c, documentCount := newCorpus(b, 1, analysis.Presets[1], `{"requester": {"boost": 2}, "tags": {}}`), source.GetDocumentCount()
	var tags []string
	for i := 0; len(tags) < 100; i++ {
		if word, _, _ := strings.Cut(source.GetTitle(i), " "); len(word) > 5 {
			tags = append(tags, word)
		}
	}
	for i := range documentCount {
		text, requester := source.GetDocument(i, 0), c.random.IntN(documentCount/5)
		c.timestamp++
		c.applyWrite(modelDocument{textTimestamp: c.timestamp, Document: reference.Document{ID: text.ID, Title: text.Title, Body: text.Body, Fields: map[string][]string{
			"requester": {fmt.Sprintf("user%d@company%d.com", requester, requester%500)}, "tags": {selectOne(c.random, tags...), selectOne(c.random, tags...)},
		}}})
		if len(c.added) == 25_000 {
			c.flushSegment()
		}
	}
	return c.pinState()
}

// BenchmarkSearch runs each query with and without fields in turn. The time includes parsing, and neither texts nor the catalog's check.
func BenchmarkSearch(b *testing.B) {
	for _, documentCount := range []int{20_000, 200_000} {
		source, cache := synthetic.NewSynthetic(synthetic.Config{Seed: 1, DocumentCount: documentCount, OrgCount: 1}), NewCache(1<<30)
		s := loadTickets(b, source)
		measureSearch := func(text string, scope ...string) time.Duration {
			start := time.Now()
			query := parser.ParseRequest(s.scheme, &pb.SearchRequest{Query: text, MatchAny: len(text) > 100, AttributeScope: scope}, parser.Environment{})
			lookup := s.index.NewLookup(query.Plan)
			statistics, err := lookup.CollectStatistics()
			if len(query.Fields) > 0 {
				matches, matchError := cache.NewMatcher(query, s.catalog, b.Context().Err).FindMatches(b.Context(), query.Plan)
				err = cmp.Or(err, matchError, lookup.SetOverlay(matches, &statistics))
			}
			_, searchError := lookup.Search(b.Context(), search.Options{Statistics: statistics, Limit: 11})
			duration := time.Since(start)
			require.NoError(b, cmp.Or(err, searchError))
			return duration
		}
		firstDuration := measureSearch("first")
		b.Logf("documentCount=%d: the first search took %s, and the cache has %d KiB", documentCount, firstDuration, cache.entries.WeightedSize())
		for name, drawQuery := range map[string]func(*rand.Rand) string{
			"mix": func(random *rand.Rand) string { return synthetic.NewQueryText(source, random, source.GetOrgs()[0]) },
			"short": func(random *rand.Rand) (text string) {
				for text == "" || len(text) > 100 {
					text = synthetic.NewQueryText(source, random, source.GetOrgs()[0])
				}
				return text
			},
			"address": func(random *rand.Rand) string {
				n := random.IntN(documentCount / 5)
				return fmt.Sprintf("user%d@company%d.com", n, n%500)
			},
			"tag": func(random *rand.Rand) string {
				return s.documents[source.GetID(random.IntN(documentCount))].Fields["tags"][0]
			},
			"all": func(*rand.Rand) string { return "com" },
		} {
			b.Run(fmt.Sprint(documentCount, "/", name), func(b *testing.B) {
				var totals [2]time.Duration
				for random, i := rand.New(rand.NewPCG(1, 1)), 0; b.Loop(); i++ {
					// The second search finds the first one's data in the CPU cache, so the order alternates.
					text := drawQuery(random)
					for _, variant := range [2]int{i % 2, 1 - i%2} {
						totals[variant] += measureSearch(text, [2][]string{{"other"}, nil}[variant]...)
					}
				}
				b.ReportMetric(float64(totals[0].Microseconds())/float64(b.N), "µs/plain")
				b.ReportMetric(float64(totals[1].Microseconds())/float64(b.N), "µs/fields")
			})
		}
	}
}
