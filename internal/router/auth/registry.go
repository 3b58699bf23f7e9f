package auth

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
)

const (
	// revisionHedgeDelay is the wait before two further partitions are asked. Then the wait and the number double.
	revisionHedgeDelay = 100 * time.Millisecond
	// maxAskedPartitionCount bounds one read. Hundreds of routers that each asked all partitions kept a slow cluster overloaded.
	maxAskedPartitionCount = 8
)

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

// choosePartitions returns preferredID, if it exists, and then random partitions. Those on other nodes come first, since
// partitions on the same nodes lose their majority together.
func choosePartitions(current *clustermap.Map, preferredID keyspace.PartitionID) []keyspace.PartitionID {
	var chosen, duplicates []keyspace.PartitionID
	// The key is the sum of a partition's random node IDs.
	isCovered := map[clustermap.NodeID]bool{}
	addPartition := func(partition *clustermap.Partition) {
		var nodeSum clustermap.NodeID
		for _, node := range partition.Replicas {
			nodeSum += node.ID
		}
		if !isCovered[nodeSum] {
			chosen, isCovered[nodeSum] = append(chosen, partition.ID), true
		} else if len(duplicates) < maxAskedPartitionCount {
			duplicates = append(duplicates, partition.ID)
		}
	}
	if preferred := current.GetGroup(preferredID); preferred != nil && preferred != current.Control {
		addPartition(preferred)
	}
	for i, offset := 0, rand.IntN(len(current.Partitions)); i < len(current.Partitions) && len(chosen) < maxAskedPartitionCount; i++ {
		if partition := current.Partitions[(offset+i)%len(current.Partitions)]; partition.ID != preferredID {
			addPartition(partition)
		}
	}
	chosen = append(chosen, duplicates...)
	return chosen[:min(len(chosen), maxAskedPartitionCount)]
}

// readAnyRevision returns the configuration revision of the first partition to answer.
func (a *Authorizer) readAnyRevision(ctx context.Context, current *clustermap.Map) (*pb.GetRevisionResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	remaining := choosePartitions(current, keyspace.PartitionID(a.answeringPartitionID.Load()))
	revisions := make(chan *pb.GetRevisionResponse, len(remaining))
	for batchSize := 1; ; batchSize = min(2*batchSize, maxAskedPartitionCount) {
		batch := remaining[:min(batchSize, len(remaining))]
		for _, id := range batch {
			calls.Go(func() {
				reply, err := dispatch.CallAnyReplica(ctx, a.dispatcher, id, func(ctx context.Context, client pb.DataClient) (*pb.GetRevisionResponse, error) {
					return client.GetRevision(ctx, &pb.GetRevisionRequest{PartitionId: uint32(id)})
				})
				if err == nil {
					a.answeringPartitionID.Store(uint32(id))
					revisions <- reply
				}
			})
		}
		remaining = remaining[len(batch):]
		select {
		case revision := <-revisions:
			return revision, nil
		case <-time.After(time.Duration(batchSize) * revisionHedgeDelay):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
