package router

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
)

// revisionHedgeDelay is the wait before twice as many further partitions are asked.
const revisionHedgeDelay = 100 * time.Millisecond

var errLostMap = errors.New("either its cluster map or a partition is from before a restore of other disks; if this persists, run `genswitch recover`")

// confirmRegistry renews the lease. A revocation advances the configuration revision and waits until
// every partition has it. So the map and the recent revocations of any one partition, read behind its barrier,
// hold all completed revocations, and the control group is not needed.
func (s *server) confirmRegistry(ctx context.Context) error {
	current, err := s.watcher.WaitForMap(ctx, 0)
	if err != nil {
		return err
	}
	revision, err := s.readAnyRevision(ctx, current)
	for err == nil && isTooOld(current, revision) {
		current, err = s.watcher.FetchNewerMap(ctx, current)
	}
	if err != nil {
		return err
	}
	if clustermap.HasBypassed(current.Encoded, revision.Origin) {
		return errLostMap
	}
	// Revisions of different recoveries are not comparable.
	if current.Configuration.GetRecoveryNumber() != revision.RecoveryNumber {
		return fmt.Errorf("the cluster map is from recovery %d, but a partition is from recovery %d", current.Configuration.GetRecoveryNumber(), revision.RecoveryNumber)
	}
	s.lease.SetRecentRevocations(revision.RecentRevocations)
	return nil
}

// isTooOld reports whether current may lack revocations that reply does not list, or have tokens of a lost history.
func isTooOld(current *clustermap.Map, reply *pb.GetRevisionResponse) bool {
	return current.Configuration.GetRevision() < getRequiredRevision(reply) ||
		current.Version < reply.Origin.GetVersion() && !clustermap.IsAncestor(current.Encoded, reply.Origin)
}

// supersedeMap has the control group record lost, and adopts the resulting map.
func (s *server) supersedeMap(ctx context.Context, lost *pb.ClusterMap) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	next, err := callControl(ctx, s, pb.ControlClient.SupersedeMap, lost)
	if err == nil {
		err = s.watcher.OfferMap(next)
	}
	s.logger.Warn("replacing a cluster map from before a restore of the disks", "version", lost.Version, "error", err)
	return err
}

// reportOvertakenMaps calls supersedeMap for each lost map that the watcher replaces because of its lower version, until ctx ends.
func (s *server) reportOvertakenMaps(ctx context.Context) {
	for previous := (*pb.ClusterMap)(nil); ; {
		current, err := s.watcher.WaitForMap(ctx, previous.GetVersion())
		if err == nil && previous != nil && clustermap.HasUnrecordedRestore(current.Encoded, previous) {
			err = ctxtime.RetryUntilSuccess(ctx, time.Second, func() error { return s.supersedeMap(ctx, previous) })
		}
		if err != nil {
			return
		}
		previous = current.Encoded
	}
}

// getRequiredRevision returns the revision that a map needs to hold the revocations which reply does not list.
func getRequiredRevision(reply *pb.GetRevisionResponse) uint64 {
	if reply.RecentRevocations != nil {
		return reply.RecentRevocations.BaseRevision
	}
	return reply.ConfigurationRevision
}

// readAnyRevision returns the configuration revision of the first partition to answer.
func (s *server) readAnyRevision(ctx context.Context, current *clustermap.Map) (*pb.GetRevisionResponse, error) {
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
				reply, err := dispatch.CallAnyReplica(ctx, s.dispatcher, id, func(ctx context.Context, client pb.DataClient) (*pb.GetRevisionResponse, error) {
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
