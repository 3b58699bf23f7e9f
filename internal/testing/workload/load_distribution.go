package workload

import (
	"context"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/testing/history"
)

const (
	// maxRangesPerCall makes about five bulk requests, so that few are short.
	maxRangesPerCall = 12
	// minCallsPerWorker lets a fast follower take work from a slow one in a small corpus too.
	minCallsPerWorker = 4
)

// distributeLoad is Load for a leader with followers. The followers load the documents of all organizations, each at its own
// pace, and leave the leader's cores and connections to its probe of revocations.
func (w *Workload) distributeLoad(ctx context.Context, options LoadOptions, isLate func() bool, addProgress func(LoadProgress)) error {
	workers, workerCtx := errgroup.WithContext(ctx)
	workers.Go(func() error { return w.loadMemberships(workerCtx) })
	workers.Go(func() error {
		_, err := callFollowers[Empty](workerCtx, &w.followers, "LoadMemberships", Empty{})
		return err
	})
	blockDocumentCount, workerIndex := w.getBlockDocumentCount(), 0
	var mutex sync.Mutex
	loadedRanges := make([][]history.DocumentRange, w.events.shardCount)
	// Each shard has its own queue and its share of the requests in flight, so a slow organization delays only one shard.
	for index := range w.events.shardCount {
		shard := selectOrgs(w.events.orgs, Shard{index, w.events.shardCount})
		ranges := w.events.listInitialRanges(shard.ownOrgs, blockDocumentCount, options.IsSequential)
		workerCount := int(math.Ceil(float64(options.Parallelism) * shard.writeShare))
		queue := make(chan []history.DocumentRange, len(ranges))
		for chunk := range slices.Chunk(ranges, max(1, min(maxRangesPerCall, len(ranges)/(minCallsPerWorker*workerCount)))) {
			queue <- chunk
		}
		close(queue)
		for range workerCount {
			f := w.followers.members[workerIndex%len(w.followers.members)]
			workerIndex++
			workers.Go(func() error {
				for chunk := range queue {
					if isLate() {
						break
					}
					var progress LoadProgress
					if err := f.callMethod(workerCtx, "LoadRanges", chunk, &progress); err != nil {
						return err
					}
					addProgress(progress)
					mutex.Lock()
					loadedRanges[index] = append(loadedRanges[index], chunk...)
					mutex.Unlock()
				}
				return nil
			})
		}
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	w.recordLoadedRanges(loadedRanges[0])
	for index, f := range w.followers.members {
		if err := f.callMethod(ctx, "RecordLoadedRanges", loadedRanges[index+1], new(Empty)); err != nil {
			return err
		}
	}
	return nil
}

// loadMemberships is left to the owner, whose history needs each write.
func (w *Workload) loadMemberships(ctx context.Context) error {
	return w.loadConcurrently(ctx, defaultLoadParallelism, w.events.listMembershipBlocks(), func(*batch) {})
}

// recordLoadedRanges records that the cluster has acknowledged these documents of this generator's organizations, whichever generator
// sent them. The sender's history has each attempt with another result than "applied". No other call has concerned the documents yet.
func (w *Workload) recordLoadedRanges(ranges []history.DocumentRange) {
	w.recorder.AddRecord(history.Record{Load: &history.Load{Call: history.Call{End: w.recorder.GetTime(), Outcome: history.OutcomeOK}, Documents: ranges}})
}

func (s *generatorService) LoadMemberships(Empty, *Empty) error {
	return s.getWorkload().loadMemberships(s.ctx)
}

func (s *generatorService) LoadRanges(ranges []history.DocumentRange, progress *LoadProgress) error {
	w := s.getWorkload()
	return w.loadBlocks(s.ctx, w.events.listDocumentBlocks(ranges), func(b *batch) {
		progress.DocumentsDone += b.documentCount
		progress.TextBytes += b.textBytes
	})
}

func (s *generatorService) RecordLoadedRanges(ranges []history.DocumentRange, _ *Empty) error {
	s.getWorkload().recordLoadedRanges(ranges)
	return nil
}
