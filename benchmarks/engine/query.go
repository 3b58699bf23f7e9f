package main

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

type query struct {
	client.SearchRequest
	filterJSON []byte
	minScore   float64
}

func (q *query) getKind() string {
	switch {
	case q.Sort != nil:
		return "list"
	case strings.HasSuffix(q.Query, "*"):
		return "prefix"
	case strings.Count(q.Query, " ") >= 8:
		return "paragraph"
	case strings.Contains(q.Query, `"`):
		return "phrase"
	case strings.Contains(q.Query, " -"):
		return "exclusion"
	case !strings.Contains(q.Query, " "):
		return "word"
	case q.Operator == client.OperatorOr:
		return "or"
	}
	return "and"
}

func (p *partition) drawQueries(stream uint64, count int) []query {
	random, queries := rand.New(rand.NewPCG(seed, stream)), make([]query, count)
	for i := range queries {
		if queries[i].SearchRequest = workload.Mix(*mixName).DrawSearchRequest(p.source, random, &p.layout); queries[i].Filter != nil {
			queries[i].filterJSON, _ = json.Marshal(queries[i].Filter) // Strings and numbers are always encodable.
		}
	}
	return queries
}

func (p *partition) parseQuery(q *query) *search.Query {
	return search.ParseQuery(p.scheme, q.Query, q.Operator == client.OperatorOr)
}

// runQuery does what a node does for a query, except reading titles and snippets.
func (p *partition) runQuery(ctx context.Context, q *query) (hits []search.Hit, total int, err error) {
	lookup := p.index.GetView().NewLookup(p.parseQuery(q))
	options, err := p.buildOptions(q, lookup)
	if err != nil {
		return nil, 0, err
	}
	if q.Total {
		return lookup.SearchAndCount(ctx, options)
	}
	hits, err = lookup.Search(ctx, options)
	return hits, 0, err
}

func (p *partition) buildOptions(q *query, lookup *search.Lookup) (options search.Options, err error) {
	var filter *attribute.Filter
	if q.filterJSON != nil {
		if filter, err = attribute.ParseFilter(q.filterJSON, time.Now()); err != nil {
			return options, err
		}
	}
	subject := p.documents.ResolveUser(q.User)
	matcher := p.documents.NewMatcher(subject, filter)
	options = search.Options{
		Limit: q.Limit + 1, MinScore: q.minScore,
		Accept: func(ordinal search.Ordinal, timestamp uint64) bool {
			return matcher.Accept(catalog.Ordinal(ordinal), keyspace.Timestamp(timestamp))
		},
		Prefetch: func(ordinals []search.Ordinal) { catalog.PrefetchDocuments(matcher, ordinals) },
		Grants:   matcher,
	}
	if q.Sort != nil {
		order := attribute.SortOrder{Name: q.Sort.Attribute, IsDescending: q.Sort.Order == client.OrderDescending}
		source := p.documents.NewMatcher(subject, nil)
		options.GetSortKey = func(ordinal search.Ordinal) []byte {
			return order.BuildKey(source.GetAttributes(catalog.Ordinal(ordinal)))
		}
	}
	options.Statistics, err = lookup.CollectStatistics()
	return options, err
}

// setThresholds gives each ranked query the minimum score that a router would estimate from other partitions.
func (p *partition) setThresholds(ctx context.Context, queries []query) error {
	compute := func() ([]byte, error) { return p.computeBestScores(ctx, queries) }
	path, err := ensureFile(compute, "scores", *mixName, *queryCount, *sampleDocumentCount)
	if err != nil {
		return err
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var bestScores [][2]float64
	err = json.Unmarshal(content, &bestScores)
	for i, scores := range bestScores {
		queries[i].minScore = scores[1]
	}
	return err
}

// computeBestScores returns, as JSON, the two best scores of each query in the sample. A sampled document has the
// permissions and attributes of one in the partition.
func (p *partition) computeBestScores(ctx context.Context, queries []query) ([]byte, error) {
	view := p.index.GetView()
	var mutex sync.Mutex
	var group errgroup.Group
	bestScores, sample := make([][2]float64, len(queries)), listOrdinals(*documentCount, *documentCount+*sampleDocumentCount)
	for part := range slices.Chunk(sample, len(sample)/workerCount+1) {
		group.Go(func() (err error) {
			builder, parsed, options := segment.NewBuilder(p.scheme), make([]*search.Query, len(queries)), make([]search.Options,
				len(queries))
			for i := range queries {
				parsed[i] = p.parseQuery(&queries[i])
				if options[i], err = p.buildOptions(&queries[i], view.NewLookup(parsed[i])); err != nil {
					return err
				}
				accept := options[i].Accept
				options[i] = search.Options{Statistics: options[i].Statistics, Limit: 2,
					Accept: func(ordinal search.Ordinal, _ uint64) bool {
						ordinal %= search.Ordinal(*documentCount)
						return accept(ordinal, uint64(ordinal)+1)
					}}
			}
			for batch := range slices.Chunk(part, 4*p.getBatchDocumentCount()) {
				index := search.NewIndex()
				index.Add(p.buildSegment(builder, batch), batch)
				for i := range queries {
					if queries[i].Sort != nil {
						continue
					}
					hits, err := index.GetView().NewLookup(parsed[i]).Search(ctx, options[i])
					if err != nil {
						return err
					}
					mutex.Lock()
					for _, hit := range hits {
						best := bestScores[i]
						bestScores[i] = [2]float64{max(best[0], hit.Score), max(best[1], min(best[0], hit.Score))}
					}
					options[i].MinScore = bestScores[i][1]
					mutex.Unlock()
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return json.Marshal(bestScores)
}
