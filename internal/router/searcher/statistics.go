package searcher

import (
	"context"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// FetchStatistics returns the generation that would answer query, with its statistics and the organization's scheme.
// It sets query.QueryVersion like RunSearch.
func (s *Searcher) FetchStatistics(ctx context.Context, query *pb.SearchRequest) (*pb.PartitionStatistics, *analysis.Scheme, error) {
	orgRange := keyspace.GetOrgRange(query.Org)
	var scheme *analysis.Scheme
	reply, err := followGenerationChanges(ctx, query, func() (*pb.PartitionStatistics, error) {
		reply, err := followMapChanges(ctx, s, query, func(current *clustermap.Map) (*pb.PartitionStatistics, error) {
			return s.newDistributedSearch(ctx, current.FindPartitions(orgRange), query).CollectStatistics(s.guessGenerationID(query))
		})
		if err == nil {
			scheme, err = s.fetchScheme(ctx, reply)
		}
		return reply, err
	})
	if err != nil {
		return nil, nil, err
	}
	return reply, scheme.ResolveOrg(query.Org), nil
}

// fetchScheme waits for a map that has had reply's generation. It returns GenerationGone if a drop has reached the
// router before the partitions.
func (s *Searcher) fetchScheme(ctx context.Context, reply *pb.PartitionStatistics) (_ *analysis.Scheme, err error) {
	for current := s.Watcher.GetMap(); err == nil; current, err = s.Watcher.FetchNewerMap(ctx, current) {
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
