package router

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/rollout"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
)

const generationRetryDelay = 20 * time.Millisecond

// distributedSearch is one query of an organization that spans several partitions.
type distributedSearch struct {
	server *server
	query  *pb.SearchRequest
	// hint may differ from the configuration of the home partition, which decides.
	hint *pb.Configuration
	// parts is in key order, so the home partition is the first.
	parts []*searchPart
}

// searchPart is one partition's share of a distributedSearch.
type searchPart struct {
	partition *clustermap.Partition
	// reply is the last one, and nodeID its sender, whose caches hold the query's terms.
	reply  *pb.SearchResponse
	nodeID clustermap.NodeID
	// minTimestamp, if not 0, is from a read barrier that began when the user already held the
	// current principals. Otherwise new memberships could meet an old ACL.
	minTimestamp uint64
}

func (s *server) newDistributedSearch(query *pb.SearchRequest, current *clustermap.Map, partitions []*clustermap.Partition) *distributedSearch {
	d := &distributedSearch{server: s, query: query, hint: current.Configuration, parts: make([]*searchPart, len(partitions))}
	for i, partition := range partitions {
		d.parts[i] = &searchPart{partition: partition}
	}
	return d
}

// requireBarriers makes the next read of each partition pass a new read barrier.
func (d *distributedSearch) requireBarriers() {
	for _, part := range d.parts {
		part.reply, part.minTimestamp = nil, 0
	}
}

// run starts over if the generation that the home partition named is not served by another one,
// which happens while a change of the configuration is being delivered.
func (d *distributedSearch) run(ctx context.Context) (*pb.SearchResponse, error) {
	if d.query.GenerationId != 0 {
		// A cursor has fixed the generation and the statistics.
		principals, err := d.resolveUser(ctx)
		if err != nil {
			return nil, err
		}
		return d.scoreWithStableMemberships(ctx, &pb.SearchResponse{GenerationId: d.query.GenerationId, Statistics: d.query.Statistics, Principals: principals})
	}
	for {
		reply, err := d.gatherStatistics(ctx)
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
func (d *distributedSearch) guessGenerationID() uint64 {
	if d.query.GenerationName == "" {
		return rollout.GetGenerationID(d.hint.GetRoute(), d.query.Org)
	}
	for _, generation := range d.hint.GetGenerations() {
		if generation.Name == d.query.GenerationName {
			return generation.Id
		}
	}
	return 0
}

// gatherStatistics returns the generation and the principals that the home partition names, with
// the statistics of all partitions in that generation. A wrong guess costs a second round trip.
func (d *distributedSearch) gatherStatistics(ctx context.Context) (*pb.SearchResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	d.requireBarriers()
	buildRequest := func(generationID uint64) *pb.SearchRequest {
		return &pb.SearchRequest{Org: d.query.Org, Query: d.query.Query, MatchAny: d.query.MatchAny, StatisticsOnly: true, BypassCache: d.query.BypassCache, GenerationId: generationID}
	}
	// This must be read before any barrier of the query begins.
	homeID := d.parts[0].partition.ID
	known, _ := d.server.homeTimestamps.Load(homeID)
	earlierTimestamp, _ := known.(uint64)

	var speculation errgroup.Group
	guessedID, guessedParts := d.guessGenerationID(), make([]*searchPart, len(d.parts)-1)
	for i := range guessedParts {
		guessedParts[i] = &searchPart{partition: d.parts[1+i].partition}
	}
	if guessedID != 0 {
		speculation.Go(func() error { return d.searchParts(ctx, guessedParts, buildRequest(guessedID)) })
	}
	homeRequest := buildRequest(0)
	homeRequest.GenerationName, homeRequest.User = d.query.GenerationName, d.query.User
	err := d.searchParts(ctx, d.parts[:1], homeRequest)
	if err != nil {
		return nil, err
	}
	home := d.parts[0].reply
	d.server.homeTimestamps.Store(homeID, d.parts[0].minTimestamp)
	if home.GenerationId == guessedID {
		err = speculation.Wait()
		copy(d.parts[1:], guessedParts)
	} else {
		err = d.searchParts(ctx, d.parts[1:], buildRequest(home.GenerationId))
	}
	if err != nil {
		return nil, err
	}
	home.Statistics = cmp.Or(home.Statistics, &pb.Statistics{})
	for _, part := range d.parts[1:] {
		home.Stale = home.Stale || part.reply.Stale
		if err := addStatistics(home.Statistics, cmp.Or(part.reply.Statistics, &pb.Statistics{})); err != nil {
			return nil, err
		}
	}
	// The user's memberships may have been written after one of these barriers began.
	if home.Principals.GetMembershipTimestamp() > earlierTimestamp {
		d.requireBarriers()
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
	return d.server.resolveUser(ctx, d.parts[0].partition.ID, d.query.Org, d.query.User)
}

// searchParts sets the reply of each of parts, in the generation of request if that names one.
// Abandoned attempts may still read request afterward, so it must never be modified.
func (d *distributedSearch) searchParts(ctx context.Context, parts []*searchPart, request *pb.SearchRequest) error {
	targets, reads := listTargets(parts), make([]pb.PartitionRead, len(parts))
	for i, part := range parts {
		reads[i].PartitionId, reads[i].MinTimestamp = uint32(part.partition.ID), part.minTimestamp
	}
	isFresh := func(answer *pb.PartitionAnswer) bool { return !answer.GetResponse().GetStale() }
	answers, err := dispatch.CallReplicas(ctx, d.server.dispatcher, targets, isFresh,
		func(ctx context.Context, client pb.DataClient, indexes []int) (dispatch.Batch[*pb.PartitionAnswer], error) {
			call := &pb.SearchPartitionsRequest{Search: request, Partitions: make([]*pb.PartitionRead, len(indexes))}
			for i, index := range indexes {
				call.Partitions[i] = &reads[index]
			}
			reply, err := client.SearchPartitions(ctx, call)
			return dispatch.Batch[*pb.PartitionAnswer]{Replies: reply.GetAnswers(), NodeLoad: reply.GetNodeLoad()}, err
		})
	if err != nil {
		return err
	}
	for i, part := range parts {
		part.reply, part.nodeID, part.minTimestamp = answers[i].Response, targets[i].NodeID, answers[i].Timestamp
		if err := checkRange(part.partition, part.reply.GetRange()); err != nil {
			return err
		}
		if request.GenerationId != 0 && part.reply.GenerationId != request.GenerationId {
			return apierror.New(apierror.Unavailable, "partition %d answered from generation %d, expected %d", part.partition.ID, part.reply.GenerationId, request.GenerationId)
		}
	}
	return nil
}

func listTargets(parts []*searchPart) []dispatch.Target {
	targets := make([]dispatch.Target, len(parts))
	for i, part := range parts {
		targets[i] = dispatch.Target{PartitionID: part.partition.ID, NodeID: part.nodeID}
	}
	return targets
}

func listReplies(parts []*searchPart) []*pb.SearchResponse {
	replies := make([]*pb.SearchResponse, len(parts))
	for i, part := range parts {
		replies[i] = part.reply
	}
	return replies
}
