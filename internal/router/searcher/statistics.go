package searcher

import (
	"context"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/router/guess"
)

// FetchStatistics returns the generation that would answer query, with its statistics and the organization's scheme.
// It sets query.QueryVersion like RunSearch. The caller may modify query afterwards, since abandoned attempts read a copy.
func (s *Searcher) FetchStatistics(ctx context.Context, query *pb.SearchRequest) (*pb.PartitionStatistics, *analysis.Scheme, error) {
	orgRange := keyspace.GetOrgRange(query.Org)
	var scheme *analysis.Scheme
	reply, err := followGenerationChanges(ctx, query, func() (*pb.PartitionStatistics, error) {
		reply, err := followMapChanges(ctx, s, query, func(current *clustermap.Map) (*pb.PartitionStatistics, error) {
			return s.newDistributedSearch(ctx, current.FindPartitions(orgRange), query.CloneVT(), nil).CollectStatistics(s.guessGenerationID(query))
		})
		if err == nil {
			scheme, err = s.fetchScheme(ctx, reply.GenerationId, reply.GenerationName)
		}
		return reply, err
	})
	if err != nil {
		return nil, nil, err
	}
	return reply, scheme.ResolveOrg(query.Org), nil
}

// fetchScheme waits for a map that has had the generation. It returns GenerationGone if a drop has reached the
// router before the partitions.
func (s *Searcher) fetchScheme(ctx context.Context, id uint64, name string) (_ *analysis.Scheme, err error) {
	for current := s.Watcher.GetMap(); err == nil; current, err = s.Watcher.FetchNewerMap(ctx, current) {
		for _, generation := range current.Configuration.GetGenerations() {
			if generation.Id == id {
				return analysis.ParseScheme(generation.Scheme)
			}
		}
		if id <= current.Configuration.GetLastGenerationId() {
			return nil, apierror.New(apierror.GenerationGone, "generation %q has been dropped", name)
		}
	}
	return nil, apierror.New(apierror.Unavailable, "the router does not know the scheme of generation %q", name)
}

// copyHome is a guess.FetchFunc.
func (s *Searcher) copyHome(ctx context.Context, homeID keyspace.PartitionID, key guess.Key) (*pb.HomeCopy, *analysis.Scheme, error) {
	ctx, cancel := context.WithTimeout(ctx, dispatch.CallTimeout)
	defer cancel()
	request := &pb.CopyHomeRequest{PartitionId: uint32(homeID), Search: &pb.SearchRequest{Org: key.Org, GenerationId: key.GenerationID}}
	copies, err := dispatch.CallReplicas(ctx, s.Dispatcher, dispatch.Read[*pb.HomeCopy]{Targets: []dispatch.Target{{PartitionID: homeID}}},
		func(ctx context.Context, attempt dispatch.Attempt) (dispatch.Batch[*pb.HomeCopy], error) {
			reply, err := pb.NewQueryClient(attempt.Connection).CopyHome(ctx, request)
			return dispatch.Batch[*pb.HomeCopy]{Replies: []*pb.HomeCopy{reply}}, err
		})
	if err != nil {
		return nil, nil, err
	}
	scheme, err := s.fetchScheme(ctx, key.GenerationID, "")
	return copies[0], scheme, err
}
