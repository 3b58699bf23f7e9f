package replica

import (
	"context"
	"errors"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/rollout"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/generation"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// maxFreshnessWait is how long a query waits for the indexer before it answers stale.
const maxFreshnessWait = 60 * time.Millisecond

// Search implements pb.DataServer.
func (s *Service) Search(ctx context.Context, request *pb.SearchRequest) (*pb.SearchResponse, error) {
	answer, err := s.searchPartition(ctx, &pb.PartitionRead{PartitionId: request.PartitionId}, request)
	return answer.GetResponse(), err
}

func (s *Service) searchPartition(ctx context.Context, read *pb.PartitionRead, request *pb.SearchRequest) (*pb.PartitionAnswer, error) {
	s.searchLoad.startSearch()
	defer s.searchLoad.finishSearch()
	return serveReadFrom(ctx, s, read.PartitionId, keyspace.Timestamp(read.MinTimestamp), func(r *replica, current *state) (*pb.PartitionAnswer, error) {
		return s.searchState(ctx, r, current, read, request)
	})
}

func (s *Service) searchState(ctx context.Context, r *replica, current *state, read *pb.PartitionRead, request *pb.SearchRequest) (*pb.PartitionAnswer, error) {
	g, err := current.selectGeneration(request)
	if err != nil {
		return nil, err
	}
	r.load.recordRequest(func() keyspace.Key { return keyspace.GetHomeKey(request.Org) })
	view, err := g.PinView(ctx, request.Org, max(maxFreshnessWait, splitFreshnessWait-time.Since(current.splitTime)))
	defer view.Release()
	if fault.IsPlanted(fault.ScoreIndexedView) && read.MinTimestamp != 0 {
		view = g.RewindView(request.Org, view)
	}
	if errors.Is(err, generation.ErrCatchingUp) {
		return nil, apierror.New(apierror.ReplicaNotReady, "generation %q is catching up on this replica of partition %d", g.GetSettings().Name, r.id)
	} else if err != nil {
		return nil, err
	}
	response, err := s.searchView(ctx, current, g, view, request)
	if _, isCorrupt := errors.AsType[*segment.CorruptionError](err); isCorrupt {
		// A split may have moved the organization away.
		if org := current.catalog.GetOrg(request.Org); org != nil {
			g.ReportIndexError(org, err)
		}
		return nil, apierror.New(apierror.ReplicaNotReady, "partition %d is rebuilding a corrupt segment", r.id)
	}
	// The view can be later than current. Memberships from there must not meet the ACLs of a replica at current.
	timestamp := max(uint64(current.clock), response.GetPrincipals().GetMembershipTimestamp())
	return &pb.PartitionAnswer{Response: response, Timestamp: timestamp}, err
}

// searchView answers from the result cache, or else within an admission slot.
func (s *Service) searchView(ctx context.Context, current *state, g *generation.Generation, view generation.View, request *pb.SearchRequest) (_ *pb.SearchResponse, err error) {
	settings := g.GetSettings()
	var key cacheKey
	usesCache := s.cache != nil && !request.BypassCache
	if usesCache {
		if key, err = buildCacheKey(current, settings.Id, view.Catalog, request); err != nil {
			return nil, err
		}
		if cached, found := s.cache.GetIfPresent(key); found {
			return cached, nil
		}
	}
	isPaging := s.config.Pressure.IsPaging()
	release, err := s.limiter.acquireSlot(ctx, request.Org, isPaging)
	if err != nil {
		return nil, err
	}
	defer release()
	query := search.ParseQuery(g.Scheme, request.Query, request.MatchAny)
	execution := searchExecution{
		store: s.store, state: current, view: view, request: request,
		query: query, lookup: view.Index.NewLookup(query),
		response: &pb.SearchResponse{
			Range: current.keys.Encode(), GenerationId: settings.Id, GenerationName: settings.Name, Stale: view.IsStale,
			AclTimestamp: uint64(view.Catalog.ACLRevision),
		},
	}
	execution.response.IsPaging, execution.lookup.Prefetches = isPaging, isPaging
	if err := execution.fillResponse(ctx); err != nil {
		return nil, err
	}
	if usesCache && !view.IsStale {
		s.cache.Set(key, execution.response)
	}
	return execution.response, nil
}

// selectGeneration returns the generation that answers request.
func (s *state) selectGeneration(request *pb.SearchRequest) (*generation.Generation, error) {
	if !s.keys.Overlaps(keyspace.GetOrgRange(request.Org)) {
		return nil, apierror.New(apierror.WrongRange, "organization %q is outside the partition's range %s", request.Org, s.keys)
	}
	if id := generation.ID(request.GenerationId); id != 0 {
		// The home partition has named it, possibly from a later configuration than this one.
		g := s.generations[id]
		switch {
		case isDropped(s.configuration, id):
			return nil, apierror.New(apierror.GenerationGone, "generation %d has been dropped", id)
		case g == nil:
			return nil, apierror.New(apierror.ReplicaNotReady, "the partition does not know generation %d yet", id)
		case !g.GetSettings().Ready && (g.GetSettings().Paused || s.keys.Contains(keyspace.GetHomeKey(request.Org))):
			return nil, apierror.New(apierror.GenerationNotReady, "generation %q is not ready", g.GetSettings().Name)
		}
		return g, nil
	}
	if err := s.checkKey(keyspace.GetHomeKey(request.Org)); err != nil {
		return nil, err
	}
	if request.GenerationName == "" {
		return s.generations[generation.ID(rollout.GetGenerationID(s.configuration.Route, request.Org))], nil
	}
	for _, description := range s.configuration.Generations {
		if description.Name == request.GenerationName && description.Ready {
			return s.generations[generation.ID(description.Id)], nil
		}
	}
	return nil, apierror.New(apierror.GenerationNotReady, "no ready or active generation is named %q", request.GenerationName)
}

// searchExecution answers one request from one pinned view.
type searchExecution struct {
	store    *store.Store
	state    *state
	view     generation.View
	request  *pb.SearchRequest
	query    *search.Query
	lookup   *search.Lookup
	response *pb.SearchResponse
}

func (e *searchExecution) fillResponse(ctx context.Context) error {
	statistics, err := e.getStatistics()
	if err != nil {
		return err
	}
	if e.request.StatisticsOnly {
		e.response.HasNoMatch = e.request.Statistics == nil && !e.query.CanMatch(statistics)
		if e.request.User != "" && e.state.keys.Contains(keyspace.GetHomeKey(e.request.Org)) {
			e.response.Principals = e.view.Catalog.GetPrincipals(e.request.User)
		}
		return nil
	}
	// One more hit than the limit tells whether another page follows.
	options := search.Options{Statistics: statistics, Limit: int(e.request.Limit) + 1, MinScore: e.request.MinScore}
	if err := e.setFilters(&options); err != nil {
		return err
	}
	if after := e.request.After; after != nil {
		options.After = &search.After{Score: after.Score, ID: after.Id, SortKey: after.SortKey}
	}
	hits, err := e.lookup.Search(ctx, options)
	if errors.Is(err, search.ErrStatisticsMismatch) {
		return apierror.New(apierror.InvalidRequest, "cursor does not belong to this query: %v", err)
	} else if err != nil {
		return err
	}
	if e.request.CountTotal {
		total, err := e.lookup.CountMatches(ctx, options)
		if err != nil {
			return err
		}
		e.response.Total = uint64(total)
	}
	if len(hits) > int(e.request.Limit) {
		hits, e.response.HasMore = hits[:e.request.Limit], true
	}
	if e.response.Hits, err = e.convertHits(hits); err != nil || e.request.DeferTexts {
		return err
	}
	var snippetQuery *search.Query
	if e.request.Snippets {
		snippetQuery = e.query
	}
	return fillTexts(ctx, e.store, e.request.Org, snippetQuery, e.response.Hits)
}

func (e *searchExecution) getStatistics() (search.Statistics, error) {
	if given := e.request.Statistics; given != nil {
		return search.Statistics{
			DocumentCount: given.DocumentCount, TitleTokenCount: given.TitleTokenCount, TitleFrequencies: given.TitleFrequencies,
			ChunkCount: given.ChunkCount, ChunkTokenCount: given.ChunkTokenCount, ChunkFrequencies: given.ChunkFrequencies,
		}, nil
	}
	own, err := e.lookup.CollectStatistics()
	e.response.Statistics = &pb.Statistics{
		DocumentCount: own.DocumentCount, TitleTokenCount: own.TitleTokenCount, TitleFrequencies: own.TitleFrequencies,
		ChunkCount: own.ChunkCount, ChunkTokenCount: own.ChunkTokenCount, ChunkFrequencies: own.ChunkFrequencies,
	}
	return own, err
}

// setFilters makes the catalog decide on each proposed hit: it must be the document's
// current text, readable by the user, and pass the filter.
func (e *searchExecution) setFilters(options *search.Options) error {
	subject, err := e.state.resolveSubject(e.view.Catalog, e.request.Org, e.request.User, e.request.Principals)
	if err != nil {
		return err
	}
	var filter *attribute.Filter
	if len(e.request.Filter) > 0 && !fault.IsPlanted(fault.IgnoreFilters) {
		if filter, err = attribute.ParseFilter(e.request.Filter); err != nil {
			return apierror.New(apierror.InvalidRequest, "filter: %v", err)
		}
	}
	documents := e.view.Catalog
	matcher := documents.NewMatcher(subject, filter)
	options.Accept = func(ordinal search.Ordinal, textTimestamp uint64) bool {
		return matcher.Accept(catalog.Ordinal(ordinal), keyspace.Timestamp(textTimestamp))
	}
	if sort := e.request.Sort; sort != nil {
		// Accept must not overwrite a key, so keys come from a matcher of their own.
		order, source := attribute.SortOrder{Name: sort.Attribute, IsDescending: sort.Descending}, documents.NewMatcher(subject, nil)
		options.GetSortKey = func(ordinal search.Ordinal) []byte {
			return order.BuildKey(source.GetAttributes(catalog.Ordinal(ordinal)))
		}
	}
	options.Prefetch = func(ordinals []search.Ordinal) { catalog.PrefetchDocuments(matcher, ordinals) }
	options.MaskAccepted = func(maxWriteCount int, buffer []uint64) []uint64 {
		return documents.MaskReadable(subject, maxWriteCount, buffer)
	}
	options.ListAccepted = func(maxCount int) ([]search.Ordinal, bool) {
		readable, isComplete := documents.ListReadable(subject, maxCount)
		ordinals := make([]search.Ordinal, len(readable))
		for i, ordinal := range readable {
			ordinals[i] = search.Ordinal(ordinal)
		}
		return ordinals, isComplete
	}
	return nil
}

// convertHits returns hits that refer to exactly the texts that the view names.
func (e *searchExecution) convertHits(hits []search.Hit) ([]*pb.Hit, error) {
	converted, values, texts := make([]*pb.Hit, len(hits)), make([]pb.Hit, len(hits)), make([]pb.TextReference, len(hits))
	for i, hit := range hits {
		entry := e.view.Catalog.GetDocument(catalog.Ordinal(hit.Ordinal))
		if keyspace.HashName(hit.ID) != entry.DocumentHash {
			return nil, newIDMismatchError(e.view.Index, hit.Ordinal)
		}
		texts[i] = pb.TextReference{DocumentHash: entry.DocumentHash, Timestamp: uint64(entry.TextTimestamp), MatchStart: hit.ChunkStart, MatchEnd: hit.ChunkEnd}
		values[i] = pb.Hit{Id: hit.ID, Version: entry.Version, WriteTimestamp: uint64(entry.WriteTimestamp), Score: hit.Score, SortKey: hit.SortKey, Text: &texts[i]}
		converted[i] = &values[i]
	}
	return converted, nil
}

// newIDMismatchError reports the segment whose ID for ordinal differs from the catalog's.
func newIDMismatchError(index *search.View, ordinal search.Ordinal) error {
	for document := range index.GetDocuments() {
		if document.Ordinal == ordinal {
			return &segment.CorruptionError{Segment: document.Segment, Detail: "a document ID does not have the hash that the catalog lists"}
		}
	}
	return apierror.New(apierror.ReplicaNotReady, "the segment of ordinal %d is unreadable", ordinal)
}
