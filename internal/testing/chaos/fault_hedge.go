package chaos

import (
	"context"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

const (
	// A short pause is longer than the delay after which a router hedges a read, and shorter than an election timeout.
	minShortPause, maxShortPause = 70 * time.Millisecond, 150 * time.Millisecond
	// maxPauseInterval lets a router return to a node that it has avoided since the last pause.
	maxPauseInterval = 700 * time.Millisecond
	// busySearcherCount closed-loop clients make it likely that a pause starts between two rounds of a search.
	busySearcherCount = 4
)

// pauseBriefly pauses node again and again for the step's duration, so that searches move to another replica between their rounds.
// The caller holds its lock.
func (j *injection) pauseBriefly(node process) error {
	var searchers sync.WaitGroup
	defer searchers.Wait()
	ctx, cancel := context.WithTimeout(j.ctx, j.duration)
	defer cancel()
	for range busySearcherCount {
		searchers.Go(func() {
			for len(j.schedule.RepairedOrgs) > 0 && ctx.Err() == nil {
				j.repairs.ListDocuments(ctx)
			}
		})
	}
	for ctxtime.TrySleep(ctx, drawDuration(j.random, minShortPause, maxPauseInterval)) {
		if err := j.applyToAll("pausing", process.Pause, node); err != nil {
			return err
		}
		ctxtime.TrySleep(ctx, drawDuration(j.random, minShortPause, maxShortPause))
		if err := node.Resume(); err != nil {
			return err
		}
	}
	return nil
}

func pauseNodeBriefly(j *injection) error {
	node := j.drawNode()
	defer j.lockProcesses(node)()
	return j.pauseBriefly(node)
}

// pauseReloadedNodeBriefly hedges calls from a node that has loaded its state from its store to nodes that have applied the log.
func pauseReloadedNodeBriefly(j *injection) error {
	node := j.drawNode()
	return j.repairs.RunDuringRepair(j.ctx, func() error {
		if err := splitOrg(j); err != nil { // A split flushes the store.
			return err
		}
		defer j.lockProcesses(node)()
		return runInOrder(
			func() error { return j.applyToAll("killing and starting", process.Restart, node) },
			func() error { return j.waitUntilHealthy(j.ctx) },
			func() error { return j.pauseBriefly(node) })
	})
}
