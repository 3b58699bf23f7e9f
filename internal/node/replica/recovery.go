package replica

import (
	"context"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/query"
)

const recoveryPollInterval = 50 * time.Millisecond

// WaitUntilRecovered returns once each replica has applied what was committed before the call, and its
// ready generations would answer without waiting. It returns ctx.Err() if ctx ends first.
func (s *Service) WaitUntilRecovered(ctx context.Context) error {
	for _, r := range s.getReplicas() {
		// A replica that is removed meanwhile has no group, and one that is not initialized has no state.
		for group := s.config.GetGroup(changelog.GroupID(r.id)); group != nil && group.WaitForReadBarrier(ctx) != nil; group = s.config.GetGroup(changelog.GroupID(r.id)) {
			if err := ctxtime.Sleep(ctx, recoveryPollInterval); err != nil {
				return err
			}
		}
		for current := r.state.Load(); current != nil && !current.isIndexed(); current = r.state.Load() {
			if err := ctxtime.Sleep(ctx, recoveryPollInterval); err != nil {
				return err
			}
		}
	}
	return nil
}

// isIndexed reports whether no ready generation lags by more than a query would wait.
func (s *state) isIndexed() bool {
	for _, g := range s.indexes {
		if settings := g.GetSettings(); settings.Ready && !settings.Paused && g.GetBacklog().GetAge() > query.MaxFreshnessWait {
			return false
		}
	}
	return true
}
