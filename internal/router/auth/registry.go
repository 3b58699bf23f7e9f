package auth

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
)

const (
	// revisionHedgeDelay is the wait before a further partition is asked.
	revisionHedgeDelay = 100 * time.Millisecond
	// While the nodes are congested, a further partition is no faster.
	congestedRevisionHedgeDelay = time.Second
	// maxAskedPartitionCount bounds the extra calls of one read. Hundreds of routers that each asked all partitions kept a slow cluster overloaded.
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

// choosePartitions yields preferredID, if it exists, and then the others from a random one on. Those on other nodes come first, since
// partitions on the same nodes lose their majority together. Those that isResponsive rejects when it is their turn come last.
func choosePartitions(current *clustermap.Map, preferredID keyspace.PartitionID, isResponsive func(*clustermap.Partition) bool) iter.Seq[*clustermap.Partition] {
	return func(yield func(*clustermap.Partition) bool) {
		var duplicates, unresponsive []*clustermap.Partition
		// The key is the sum of a partition's random node IDs.
		isCovered := map[clustermap.NodeID]bool{}
		offerPartition := func(partition *clustermap.Partition) (hasMore bool) {
			var nodeSum clustermap.NodeID
			for _, node := range partition.Replicas {
				nodeSum += node.ID
			}
			if !isCovered[nodeSum] {
				if isCovered[nodeSum] = true; isResponsive(partition) {
					return yield(partition)
				}
				unresponsive = append(unresponsive, partition)
			} else if len(duplicates) < maxAskedPartitionCount {
				duplicates = append(duplicates, partition)
			}
			return true
		}
		if preferred := current.GetGroup(preferredID); preferred != nil && preferred != current.Control && !offerPartition(preferred) {
			return
		}
		for i, offset := 0, rand.IntN(len(current.Partitions)); i < len(current.Partitions); i++ {
			if partition := current.Partitions[(offset+i)%len(current.Partitions)]; partition.ID != preferredID && !offerPartition(partition) {
				return
			}
		}
		slices.Values(slices.Concat(unresponsive, duplicates))(yield)
	}
}

// readAnyRevision returns the configuration revision of the first partition to answer. A further one is asked as an
// extra call, or in place of one whose nodes have failed.
func (a *Authorizer) readAnyRevision(ctx context.Context, current *clustermap.Map) (*pb.GetRevisionResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var calls sync.WaitGroup
	var first atomic.Pointer[pb.GetRevisionResponse]
	var asked []*clustermap.Partition
	isResponsive := a.dispatcher.HasResponsiveMajority
	admitPartition := func(next *clustermap.Partition) bool {
		return isResponsive(next) && !slices.ContainsFunc(asked, isResponsive) || len(asked) < maxAskedPartitionCount && a.dispatcher.AdmitExtraCall()
	}
	for partition := range choosePartitions(current, keyspace.PartitionID(a.answeringPartitionID.Load()), isResponsive) {
		for len(asked) > 0 && ctx.Err() == nil && !admitPartition(partition) {
			ctxtime.TrySleep(ctx, revisionHedgeDelay)
		}
		if ctx.Err() != nil {
			break
		}
		asked = append(asked, partition)
		calls.Go(func() {
			reply, err := dispatch.CallAnyReplica(ctx, a.dispatcher, partition.ID, func(ctx context.Context, client pb.DataClient) (*pb.GetRevisionResponse, error) {
				return client.GetRevision(ctx, &pb.GetRevisionRequest{PartitionId: uint32(partition.ID)})
			})
			if err == nil && first.CompareAndSwap(nil, reply) {
				a.answeringPartitionID.Store(uint32(partition.ID))
				cancel()
			}
		})
		delay := revisionHedgeDelay
		if a.dispatcher.IsCongested() {
			delay = congestedRevisionHedgeDelay
		}
		if !ctxtime.TrySleep(ctx, delay) {
			break
		}
	}
	<-ctx.Done()
	if calls.Wait(); first.Load() == nil {
		return nil, ctx.Err()
	}
	return first.Load(), nil
}
