package router

import (
	"context"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/search"
)

// indexExpansion estimates the memory of indexing one byte of text.
const indexExpansion = 24

type explainRequestJSON struct {
	api.ExplainRequest
	Query      *string `json:"query"`
	Operator   *string `json:"operator"`
	Generation *string `json:"generation"`
}

func formatFieldExplanation(field search.FieldExplanation) api.FieldExplanation {
	formatted := api.FieldExplanation{
		Score: field.Score, Boost: field.Boost, Length: field.Length, AverageLength: field.AverageLength, UnitCount: field.UnitCount,
	}
	for _, term := range field.Terms {
		formatted.Terms = append(formatted.Terms, api.TermExplanation(term))
	}
	return formatted
}

// handleExplain scores the stored text with the statistics that a search would use.
func (s *server) handleExplain(ctx context.Context, x *exchange) (response, error) {
	var body explainRequestJSON
	if err := decodeJSON(x.body, &body); err != nil {
		return response{}, err
	}
	query, err := buildSearch(x.org, &searchRequestJSON{
		SearchRequest: api.SearchRequest{User: body.User}, Query: body.Query, Operator: body.Operator, Generation: body.Generation,
	})
	if err != nil {
		return response{}, err
	}
	put, err := s.readVisibleDocument(ctx, x, query.User)
	if err != nil {
		return response{}, err
	}
	title, text := []byte(getValue(put.Title)), []byte(getValue(put.Body))
	if err := x.ticket.ReserveBytes(indexExpansion * int64(len(title)+len(text))); err != nil {
		return response{}, err
	}
	reply, scheme, err := s.fetchStatistics(ctx, query)
	if err != nil {
		return response{}, err
	}
	explanation, err := search.ParseQuery(scheme, query.Query, query.MatchAny).Explain(ctx, title, text, search.DecodeStatistics(reply.Statistics))
	if err != nil {
		return response{}, err
	}
	return response{body: &api.Explanation{
		Generation: reply.GenerationName, Stale: reply.Stale, ID: x.id, Version: int64(put.Version), Scorer: scheme.Scorer.Type,
		Matches: explanation.Matches, Score: explanation.Score,
		Title: formatFieldExplanation(explanation.Title), Chunk: formatFieldExplanation(explanation.Chunk),
		ChunkIndex: explanation.ChunkIndex, ChunkCount: explanation.ChunkCount,
		ChunkStart: int(explanation.ChunkStart), ChunkEnd: int(explanation.ChunkEnd),
	}}, nil
}

// fetchStatistics returns the generation that would answer query, with its statistics and its scheme.
func (s *server) fetchStatistics(ctx context.Context, query *pb.SearchRequest) (*pb.PartitionStatistics, *analysis.Scheme, error) {
	orgRange := keyspace.GetOrgRange(query.Org)
	var scheme *analysis.Scheme
	reply, err := followGenerationChanges(ctx, query, func() (*pb.PartitionStatistics, error) {
		reply, err := followSplits(ctx, s, orgRange, func(current *clustermap.Map) (*pb.PartitionStatistics, error) {
			return s.newDistributedSearch(ctx, current.FindPartitions(orgRange), query).CollectStatistics(s.guessGenerationID(query))
		})
		if err == nil {
			scheme, err = s.fetchScheme(ctx, reply)
		}
		return reply, err
	})
	return reply, scheme, err
}

// fetchScheme waits for a map that has had reply's generation. It returns GenerationGone if a drop has reached the
// router before the partitions.
func (s *server) fetchScheme(ctx context.Context, reply *pb.PartitionStatistics) (_ *analysis.Scheme, err error) {
	for current := s.watcher.GetMap(); err == nil; current, err = s.watcher.FetchNewerMap(ctx, current) {
		for _, generation := range current.Configuration.GetGenerations() {
			if generation.Id == reply.GenerationId {
				return analysis.ParseScheme(generation.Scheme)
			}
		}
		if reply.GenerationId <= current.Configuration.GetLastGenerationId() {
			return nil, apierror.New(apierror.GenerationGone, "generation %q has been dropped", reply.GenerationName)
		}
	}
	return nil, apierror.New(apierror.Unavailable, "the router does not know the scheme of generation %q", reply.GenerationName)
}
