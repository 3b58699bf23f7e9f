package router

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/rollout"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/router/coordinator"
)

const (
	generationRetryDelay = 20 * time.Millisecond
	// exactScoringTimeout is when a search under constant permission changes may settle for a stale page.
	exactScoringTimeout = 500 * time.Millisecond
)

// searchPartition answers the query of an organization that has one partition, with one call.
func (s *server) searchPartition(ctx context.Context, partition *clustermap.Partition, query *pb.SearchRequest,
) (*pb.SearchResponse, error) {
	answers, err := dispatch.CallReplicas(ctx, s.dispatcher, getTrace(ctx).AddRound(api.RoundSearch), []dispatch.Target{{PartitionID: partition.ID}}, isFresh[*pb.SearchResponse],
		func(ctx context.Context, attempt dispatch.Attempt) (dispatch.Batch[*pb.SearchResponse], error) {
			request := query.CloneVT()
			request.PartitionId, request.IsHedge = uint32(partition.ID), attempt.IsHedge
			reply, err := pb.NewQueryClient(attempt.Connection).Search(ctx, request)
			return dispatch.Batch[*pb.SearchResponse]{Replies: []*pb.SearchResponse{reply}, Node: reply.GetNode()}, err
		})
	if err != nil {
		return nil, err
	}
	answers[0].Stale = answers[0].Stale || answers[0].OmitsAwaitingDocuments
	return answers[0], coordinator.CheckRange(partition, answers[0].Range)
}

func (s *server) searchPartitions(ctx context.Context, partitions []*clustermap.Partition, query *pb.SearchRequest,
) (*pb.SearchResponse, error) {
	return followGenerationChanges(ctx, query, func() (*pb.SearchResponse, error) {
		search := s.newDistributedSearch(ctx, partitions, query)
		page, err := search.FindPage(s.guessGenerationID(query))
		if err == nil && (page.MinScore > 0 || search.HasMissedThreshold) {
			s.metrics.recordThreshold(!search.HasMissedThreshold)
		}
		return page, err
	})
}

// followGenerationChanges repeats attempt if the generation that the home partition named is not served elsewhere,
// which happens while a change of the configuration is being delivered.
func followGenerationChanges[Result any](ctx context.Context, query *pb.SearchRequest, attempt func() (*Result, error)) (*Result, error) {
	for {
		result, err := attempt()
		switch {
		case err == nil:
			return result, nil
		case query.GenerationId != 0, !apierror.HasCode(err, apierror.GenerationGone) && !apierror.HasCode(err, apierror.GenerationNotReady):
			return nil, err
		case query.GenerationName != "":
			return nil, apierror.New(apierror.GenerationNotReady, "%s", apierror.Convert(err).Detail)
		case !ctxtime.TrySleep(ctx, generationRetryDelay):
			return nil, apierror.New(apierror.Unavailable, "the partitions do not agree on a generation: %v", err)
		}
	}
}

func (s *server) newDistributedSearch(ctx context.Context, partitions []*clustermap.Partition, query *pb.SearchRequest,
) *coordinator.Search {
	rounds := &searchRounds{ctx: ctx, dispatcher: s.dispatcher, startTime: time.Now(), nodeIDs: map[uint32]clustermap.NodeID{}}
	return coordinator.NewSearch(rounds, partitions, query)
}

// guessGenerationID returns the generation that the home partition will probably name, or 0.
func (s *server) guessGenerationID(query *pb.SearchRequest) uint64 {
	configuration := s.getMap().Configuration
	if query.GenerationName == "" {
		return rollout.GetGenerationID(configuration.GetRoute(), query.Org)
	}
	for _, generation := range configuration.GetGenerations() {
		if generation.Name == query.GenerationName {
			return generation.Id
		}
	}
	return 0
}

// searchRounds implements coordinator.Cluster for one search.
type searchRounds struct {
	ctx        context.Context
	dispatcher *dispatch.Dispatcher
	startTime  time.Time
	// nodeIDs maps a partition ID to the node that answered last, whose caches hold the query's terms.
	nodeIDs map[uint32]clustermap.NodeID
}

func (r *searchRounds) IsOverdue() bool { return time.Since(r.startTime) > exactScoringTimeout }

func (r *searchRounds) CollectStatistics(round *pb.StatisticsRequest) ([]*pb.PartitionStatistics, error) {
	return runRound(r, api.RoundStatistics, round.Partitions, isFresh[*pb.PartitionStatistics], pb.QueryClient.CollectStatistics,
		func(reads []*pb.PartitionRead, isHedge bool) *pb.StatisticsRequest {
			return &pb.StatisticsRequest{Partitions: reads, IsHedge: isHedge, Search: round.Search, GuessedGenerationId: round.GuessedGenerationId}
		})
}

func (r *searchRounds) Score(round *pb.ScoreRequest) ([]*pb.SearchResponse, error) {
	return runRound(r, api.RoundScore, round.Partitions, isFresh[*pb.SearchResponse], pb.QueryClient.Score,
		func(reads []*pb.PartitionRead, isHedge bool) *pb.ScoreRequest {
			return &pb.ScoreRequest{
				Partitions: reads, IsHedge: isHedge, Search: round.Search, Principals: round.Principals, MinScore: round.MinScore,
				MaxAttributeBytes: round.MaxAttributeBytes,
			}
		})
}

func (r *searchRounds) FetchTexts(round *pb.FetchTextsRequest) ([]*pb.PartitionTexts, error) {
	return runRound[*pb.PartitionTexts](r, api.RoundTexts, round.Partitions, nil, pb.QueryClient.FetchTexts,
		func(reads []*pb.TextRead, isHedge bool) *pb.FetchTextsRequest {
			return &pb.FetchTextsRequest{Partitions: reads, IsHedge: isHedge, Search: round.Search}
		})
}

func isFresh[Answer interface{ GetStale() bool }](answer Answer) bool { return !answer.GetStale() }

type roundReply[Answer any] interface {
	GetAnswers() []Answer
	GetNode() *pb.NodeReport
}

// runRound divides reads among nodes, and calls method on each with the request for its share.
func runRound[Answer any, Read interface{ GetPartitionId() uint32 }, Request any, Reply roundReply[Answer]](
	r *searchRounds, name string, reads []Read, isPreferred func(Answer) bool,
	method func(pb.QueryClient, context.Context, Request, ...grpc.CallOption) (Reply, error), buildRequest func([]Read, bool) Request,
) ([]Answer, error) {
	targets := make([]dispatch.Target, len(reads))
	for i, read := range reads {
		targets[i] = dispatch.Target{PartitionID: keyspace.PartitionID(read.GetPartitionId()), NodeID: r.nodeIDs[read.GetPartitionId()]}
	}
	answers, err := dispatch.CallReplicas(r.ctx, r.dispatcher, getTrace(r.ctx).AddRound(name), targets, isPreferred,
		func(ctx context.Context, attempt dispatch.Attempt) (dispatch.Batch[Answer], error) {
			share := make([]Read, len(attempt.Indexes))
			for i, index := range attempt.Indexes {
				share[i] = reads[index]
			}
			reply, err := method(pb.NewQueryClient(attempt.Connection), ctx, buildRequest(share, attempt.IsHedge))
			return dispatch.Batch[Answer]{Replies: reply.GetAnswers(), Node: reply.GetNode()}, err
		})
	for _, target := range targets {
		r.nodeIDs[uint32(target.PartitionID)] = target.NodeID
	}
	return answers, err
}
