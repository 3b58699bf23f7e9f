package restore

import (
	"context"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

const retryDelay = 250 * time.Millisecond

// Run does the work of every restore's phases until ctx ends. No phase depends on the client that requested it.
func (c *Coordinator) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { c.runAdoptions(ctx) })
	isRunning, finishedIDs := map[string]bool{}, make(chan string, maxRunningCount)
	for {
		current, mapChanged := c.Watcher.SubscribeToMap()
		for _, restore := range current.Configuration.Restores {
			if !HasWork(restore) || isRunning[restore.Id] || len(isRunning) == maxRunningCount {
				continue
			}
			isRunning[restore.Id] = true
			workers.Go(func() {
				if err := c.runPhase(ctx, restore, current.Configuration); err != nil && ctxtime.TrySleep(ctx, retryDelay) {
					c.Logger.Warn("a phase of a restore will be retried", "restore", restore.Id, "phase", restore.Phase, "error", err)
				}
				finishedIDs <- restore.Id
			})
		}
		select {
		case <-mapChanged:
		case id := <-finishedIDs:
			delete(isRunning, id)
		case <-ctx.Done():
			return
		}
	}
}

// runPhase ends the phase that restore has in configuration, unless a request changes the restore meanwhile.
func (c *Coordinator) runPhase(ctx context.Context, restore *pb.Restore, configuration *pb.Configuration) error {
	replies, err := callScope(ctx, c.Watcher, restore.Org, func(ctx context.Context, id keyspace.PartitionID) (*pb.AdvanceRestoreResponse, error) {
		return c.runSteps(ctx, &pb.AdvanceRestoreRequest{PartitionId: uint32(id), RestoreId: restore.Id, MinRevision: configuration.Revision})
	})
	if err != nil {
		return err
	}
	updated, err := c.UpdateMap(ctx, func(next *pb.ClusterMap) error {
		latest, err := findRestore(next, restore.Id)
		if latest.EqualVT(restore) {
			finishPhase(next, latest, configuration, replies)
		}
		return err
	})
	if err == nil {
		// Run would otherwise start the same phase again.
		_, err = c.Watcher.WaitForMap(ctx, updated.Version-1)
	}
	return err
}

// runSteps returns the first reply of a partition that has no further work.
func (c *Coordinator) runSteps(ctx context.Context, request *pb.AdvanceRestoreRequest) (*pb.AdvanceRestoreResponse, error) {
	for {
		reply, err := dispatch.CallLeader(ctx, c.Dispatcher, keyspace.PartitionID(request.PartitionId), transport.InteractiveTraffic,
			func(ctx context.Context, client pb.DataClient) (*pb.AdvanceRestoreResponse, error) {
				return client.AdvanceRestore(ctx, request)
			})
		if apierror.HasCode(err, apierror.Overloaded) && ctxtime.TrySleep(ctx, retryDelay) {
			continue
		}
		if err != nil || !reply.HasMoreWork {
			return reply, err
		}
	}
}
