package replica

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/load/pressure"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/query"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

const (
	recoveryPollInterval = 50 * time.Millisecond
	flushTimeout         = 3 * time.Second
)

// WaitUntilRecovered returns once each replica has applied what was committed before the call, and its
// ready generations would answer without waiting for the indexer or, if they fit in memory, the disk.
// It returns ctx.Err() if ctx ends first.
func (s *Service) WaitUntilRecovered(ctx context.Context) error {
	for _, r := range s.getReplicas() {
		if err := s.waitUntilCaughtUp(ctx, r, recoveryPollInterval); err != nil {
			return err
		}
		// A replica that is not initialized has no state.
		for current := r.state.Load(); current != nil && !current.isIndexed(); current = r.state.Load() {
			if err := ctxtime.Sleep(ctx, recoveryPollInterval); err != nil {
				return err
			}
		}
	}
	s.indexer.PreloadActiveGenerations(ctx)
	return ctx.Err()
}

// waitUntilCaughtUp returns nil once r has passed a read barrier, or has been removed.
func (s *Service) waitUntilCaughtUp(ctx context.Context, r *replica, retryInterval time.Duration) error {
	return ctxtime.RetryUntilSuccess(ctx, retryInterval, func() error {
		if group := s.config.GetGroup(changelog.GroupID(r.id)); group != nil {
			return group.WaitForReadBarrier(ctx)
		}
		return nil
	})
}

// DeleteLostGenerations deletes the files that a crash has left of the generations of a lost history, which no erasure would reach.
// Until a replica has applied its log, they look like those of a generation that a later record creates.
func (s *Service) DeleteLostGenerations(ctx context.Context) {
	var deletions sync.WaitGroup
	defer deletions.Wait()
	for _, r := range s.getReplicas() {
		deletions.Go(func() {
			if s.waitUntilCaughtUp(ctx, r, time.Second) != nil {
				return
			}
			r.applyMutex.RLock()
			defer r.applyMutex.RUnlock()
			r.deleteLostGenerations()
		})
	}
}

// CountMissingReplicas returns the number of partitions that current places on this node, and that it cannot search yet.
func (s *Service) CountMissingReplicas(current *clustermap.Map) (count int) {
	for _, partition := range current.GetGroups() {
		if partition.ID == clustermap.ControlGroupID || !partition.HasReplica(clustermap.NodeID(s.config.NodeID)) {
			continue
		}
		if r := s.getReplica(partition.ID); r == nil {
			count++
		} else if loaded := r.state.Load(); loaded == nil || !loaded.isIndexed() {
			count++
		}
	}
	return count
}

// isIndexed reports whether no ready generation lags by more than a query would wait.
func (s *state) isIndexed() bool {
	for _, g := range s.indexes {
		if settings := g.GetSettings(); settings.Ready && !settings.Paused && g.GetBacklog(settings.ReadyScope).GetAge() > query.MaxFreshnessWait {
			return false
		}
	}
	return true
}

// FlushForRestart writes what the next start would otherwise derive from the log, for at most flushTimeout. No data depends on it.
func (s *Service) FlushForRestart(ctx context.Context) {
	if !s.config.Pressure.HasSpace(pressure.Build) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	// The store comes last, because a start cannot use segments that are ahead of it.
	if s.indexer.FlushSegments(ctx); ctx.Err() != nil {
		return
	}
	if err := s.store.FlushUnlessCanceled(ctx); err != nil {
		s.config.Logger.Warn("cannot flush the store before stopping", "error", err)
	}
}

// pacedSnapshot sends a partition at the rate of bulk work, unless it is urgent.
type pacedSnapshot struct {
	*store.Snapshot
	pressure *pressure.Controller
}

func (s pacedSnapshot) WriteTo(output io.Writer) (int64, error) {
	paced := s.pressure.PaceReplicaCopy(context.Background(), output)
	return s.Snapshot.WriteTo(writerFunc(func(data []byte) (int, error) {
		if s.IsUrgent() {
			return output.Write(data)
		}
		return paced.Write(data)
	}))
}
