package router

import (
	"context"
	"log/slog"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/router/compare"
	"github.com/genswitch/genswitch/internal/router/ingest"
	"github.com/genswitch/genswitch/internal/router/routing"
)

// maxConcurrentErasures bounds the partitions that erase an organization at a time.
const maxConcurrentErasures = 32

// eraser erases an organization in all its partitions, and in the router's sample of queries.
type eraser struct {
	dispatcher *dispatch.Dispatcher
	routing    *routing.Table
	writer     *ingest.Writer
	sample     *compare.Sample
	logger     *slog.Logger
}

// eraseOrg erases the home partition last. It holds the memberships, and without them a user would
// pass the deny lists of the documents that remain elsewhere.
func (e *eraser) eraseOrg(ctx context.Context, org string) (api.WriteResult, error) {
	keys := keyspace.GetOrgRange(org)
	result, err := routing.FollowSplits(ctx, e.routing, keys, func(current *clustermap.Map) (api.WriteResult, error) {
		partitions := current.FindPartitions(keys)
		var calls errgroup.Group
		calls.SetLimit(maxConcurrentErasures)
		for _, partition := range partitions[1:] {
			calls.Go(func() error {
				_, err := e.erasePartition(ctx, partition, org)
				return err
			})
		}
		if err := calls.Wait(); err != nil {
			return api.WriteResult{}, err
		}
		return e.erasePartition(ctx, partitions[0], org)
	})
	e.sample.RemoveOrg(org)
	e.logger.Warn("erasure of an organization", "org", org, "result", result.Result, "error", err)
	if err != nil && !apierror.HasCode(err, apierror.Restoring) {
		// Some partitions may have erased their part, so no error means "not applied".
		return result, apierror.New(apierror.Unavailable, "the erasure is incomplete, repeat it: %s", apierror.Convert(err).Detail)
	}
	return result, err
}

// erasePartition fails with WrongRange unless the partition holds all keys of org that the map assigns to it.
func (e *eraser) erasePartition(ctx context.Context, partition *clustermap.Partition, org string) (api.WriteResult, error) {
	return e.writer.WriteToPartition(ctx, partition.ID, &pb.Operation{Kind: kindEraseOrg, Org: org, Version: 1, Range: getOrgKeysOfPartition(org, partition).Encode()})
}

func getOrgKeysOfPartition(org string, partition *clustermap.Partition) keyspace.Range {
	keys := keyspace.GetOrgRange(org)
	keys.First.DocumentHash, keys.Last.DocumentHash = partition.Range.GetDocumentHashes(keys.First.OrgHash)
	return keys
}

// fetchErasure reports whether the home partition has erased org.
func (e *eraser) fetchErasure(ctx context.Context, org string) (isErased bool, err error) {
	return routing.FollowSplits(ctx, e.routing, keyspace.GetOrgRange(org), func(current *clustermap.Map) (bool, error) {
		home := current.FindPartition(keyspace.GetHomeKey(org)).ID
		reply, err := dispatch.CallAnyReplica(ctx, e.dispatcher, home, func(ctx context.Context, client pb.DataClient) (*pb.GetErasureResponse, error) {
			return client.GetErasure(ctx, &pb.GetErasureRequest{PartitionId: uint32(home), Org: org})
		})
		return reply.GetIsErased(), err
	})
}
