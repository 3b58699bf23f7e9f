package auth

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
)

// revisionHedgeDelay is the wait before twice as many further partitions are asked.
const revisionHedgeDelay = 100 * time.Millisecond

var errLostMap = errors.New("either its cluster map or a partition is from before a restore of other disks; if this persists, run `genswitch recover`")

// confirmRegistry returns the completed revocations that the watcher's map may lack.
//
// A revocation advances the configuration revision and waits until every partition has it.
// So the map and the recent revocations of any one partition, read behind its barrier,
// hold all completed revocations, and the control group is not needed.
func (a *Authorizer) confirmRegistry(ctx context.Context) (*pb.RecentRevocations, error) {
	current, err := a.watcher.WaitForMap(ctx, 0)
	if err != nil {
		return nil, err
	}
	revision, err := a.readAnyRevision(ctx, current)
	for err == nil && isTooOld(current, revision) {
		current, err = a.watcher.FetchNewerMap(ctx, current)
	}
	if err != nil {
		return nil, err
	}
	if clustermap.HasBypassed(current.Encoded, revision.Origin) {
		return nil, errLostMap
	}
	// Revisions of different recoveries are not comparable.
	if current.Configuration.GetRecoveryNumber() != revision.RecoveryNumber {
		return nil, fmt.Errorf("the cluster map is from recovery %d, but a partition is from recovery %d", current.Configuration.GetRecoveryNumber(), revision.RecoveryNumber)
	}
	return revision.RecentRevocations, nil
}

// isTooOld reports whether current may lack revocations that reply does not list, or have tokens of a lost history.
func isTooOld(current *clustermap.Map, reply *pb.GetRevisionResponse) bool {
	return current.Configuration.GetRevision() < getRequiredRevision(reply) ||
		current.Version < reply.Origin.GetVersion() && !clustermap.IsAncestor(current.Encoded, reply.Origin)
}

// getRequiredRevision returns the revision that a map needs to hold the revocations which reply does not list.
func getRequiredRevision(reply *pb.GetRevisionResponse) uint64 {
	if reply.RecentRevocations != nil {
		return reply.RecentRevocations.BaseRevision
	}
	return reply.ConfigurationRevision
}

// readAnyRevision returns the configuration revision of the first partition to answer.
func (a *Authorizer) readAnyRevision(ctx context.Context, current *clustermap.Map) (*pb.GetRevisionResponse, error) {
	partitions := current.Partitions
	ctx, cancel := context.WithCancel(ctx)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	revisions := make(chan *pb.GetRevisionResponse, len(partitions))
	remaining := rand.Perm(len(partitions))
	for batchSize := 1; ; batchSize *= 2 {
		batchSize = min(batchSize, len(remaining))
		for _, index := range remaining[:batchSize] {
			id := partitions[index].ID
			calls.Go(func() {
				reply, err := dispatch.CallAnyReplica(ctx, a.dispatcher, id, func(ctx context.Context, client pb.DataClient) (*pb.GetRevisionResponse, error) {
					return client.GetRevision(ctx, &pb.GetRevisionRequest{PartitionId: uint32(id)})
				})
				if err == nil {
					revisions <- reply
				}
			})
		}
		remaining = remaining[batchSize:]
		select {
		case revision := <-revisions:
			return revision, nil
		case <-time.After(revisionHedgeDelay):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
