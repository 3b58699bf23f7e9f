package router

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/apierror"
	"github.com/genswitch/genswitch/internal/clustermap"
	"github.com/genswitch/genswitch/internal/ctxtime"
	"github.com/genswitch/genswitch/internal/pb"
	"github.com/genswitch/genswitch/internal/rollout"
)

const generationRetryDelay = 20 * time.Millisecond

// distributedSearch is one query of an organization that spans several partitions.
type distributedSearch struct {
	server *server
	query  *pb.SearchRequest
	// partitions is in key order, so the home partition is the first.
	partitions []*clustermap.Partition
}

// run starts over if the generation that the home partition named is not served by another one,
// which happens while a change of the configuration is being delivered.
func (d *distributedSearch) run(ctx context.Context, hint *pb.Configuration) (*pb.SearchResponse, error) {
	if d.query.GenerationId != 0 {
		// A cursor has fixed the generation and the statistics.
		principals, err := d.resolveUser(ctx)
		if err != nil {
			return nil, err
		}
		return d.scoreWithStableMemberships(ctx, &pb.SearchResponse{GenerationId: d.query.GenerationId, Statistics: d.query.Statistics, Principals: principals})
	}
	for {
		reply, err := d.gatherStatistics(ctx, guessGenerationID(hint, d.query.Org, d.query.GenerationName))
		if err == nil {
			reply, err = d.scoreWithStableMemberships(ctx, reply)
		}
		switch {
		case !apierror.HasCode(err, apierror.GenerationGone) && !apierror.HasCode(err, apierror.GenerationNotReady):
			return reply, err
		case d.query.GenerationName != "":
			return nil, apierror.New(apierror.GenerationNotReady, "%s", apierror.Convert(err).Detail)
		case !ctxtime.TrySleep(ctx, generationRetryDelay):
			return nil, apierror.New(apierror.Unavailable, "the partitions do not agree on a generation: %v", err)
		}
	}
}

// guessGenerationID returns the generation that the home partition will probably name, or 0.
func guessGenerationID(hint *pb.Configuration, org, name string) uint64 {
	if name == "" {
		return rollout.GetGenerationID(hint.GetRoute(), org)
	}
	for _, generation := range hint.GetGenerations() {
		if generation.Name == name {
			return generation.Id
		}
	}
	return 0
}

// gatherStatistics returns the generation and the principals that the home partition names, with
// the statistics of all partitions in that generation. A wrong guess costs a second round trip.
func (d *distributedSearch) gatherStatistics(ctx context.Context, guessedID uint64) (*pb.SearchResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	buildRequest := func(generationID uint64) *pb.SearchRequest {
		return &pb.SearchRequest{Org: d.query.Org, Query: d.query.Query, MatchAny: d.query.MatchAny, StatisticsOnly: true, BypassCache: d.query.BypassCache, GenerationId: generationID}
	}
	var others []*pb.SearchResponse
	var speculation errgroup.Group
	if guessedID != 0 {
		speculation.Go(func() (err error) {
			others, err = d.searchPartitions(ctx, d.partitions[1:], buildRequest(guessedID))
			return err
		})
	}
	homeRequest := buildRequest(0)
	homeRequest.GenerationName, homeRequest.User = d.query.GenerationName, d.query.User
	home, err := d.server.searchPartition(ctx, d.partitions[0], homeRequest)
	if err != nil {
		return nil, err
	}
	var replies []*pb.SearchResponse
	if home.GenerationId == guessedID {
		err = speculation.Wait()
		replies = others
	} else {
		replies, err = d.searchPartitions(ctx, d.partitions[1:], buildRequest(home.GenerationId))
	}
	if err != nil {
		return nil, err
	}
	home.Statistics = cmp.Or(home.Statistics, &pb.Statistics{})
	for _, reply := range replies {
		home.Stale = home.Stale || reply.Stale
		if err := addStatistics(home.Statistics, cmp.Or(reply.Statistics, &pb.Statistics{})); err != nil {
			return nil, err
		}
	}
	return home, nil
}

func addStatistics(sum, part *pb.Statistics) error {
	if len(part.TitleFrequencies) != len(sum.TitleFrequencies) || len(part.ChunkFrequencies) != len(sum.ChunkFrequencies) {
		return apierror.New(apierror.Unavailable, "partitions analyzed the query into %d and %d terms", len(sum.ChunkFrequencies), len(part.ChunkFrequencies))
	}
	sum.DocumentCount += part.DocumentCount
	sum.TitleTokenCount += part.TitleTokenCount
	sum.ChunkCount += part.ChunkCount
	sum.ChunkTokenCount += part.ChunkTokenCount
	for i, frequency := range part.TitleFrequencies {
		sum.TitleFrequencies[i] += frequency
	}
	for i, frequency := range part.ChunkFrequencies {
		sum.ChunkFrequencies[i] += frequency
	}
	return nil
}

func (d *distributedSearch) resolveUser(ctx context.Context) (*pb.Principals, error) {
	return d.server.resolveUser(ctx, d.partitions[0].ID, d.query.Org, d.query.User)
}

// searchPartitions returns a reply in the generation of request from every partition, or an error.
func (d *distributedSearch) searchPartitions(ctx context.Context, partitions []*clustermap.Partition, request *pb.SearchRequest) ([]*pb.SearchResponse, error) {
	replies := make([]*pb.SearchResponse, len(partitions))
	calls, ctx := errgroup.WithContext(ctx)
	for i, partition := range partitions {
		calls.Go(func() (err error) {
			replies[i], err = d.server.searchPartition(ctx, partition, request)
			if err == nil && replies[i].GenerationId != request.GenerationId {
				err = apierror.New(apierror.Unavailable, "partition %d answered from generation %d, expected %d", partition.ID, replies[i].GenerationId, request.GenerationId)
			}
			return err
		})
	}
	return replies, calls.Wait()
}
