package replica

import (
	"context"
	"time"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog"
)

// logScanTimeout leaves most of a request's timeout to the repair itself.
const logScanTimeout = 2 * time.Second

// addLoggedWrites completes the repairs among operations from the log. If that fails, a repair is decided as after the
// log's truncation: it needs min_stuck_version.
func (s *Service) addLoggedWrites(ctx context.Context, group *changelog.Group, operations []*pb.Operation) {
	for _, operation := range operations {
		if operation.StuckVersion == 0 {
			continue
		}
		// A new leader may not have applied the stuck write or the removal yet.
		err := group.WaitForReadBarrier(ctx)
		if err == nil && group.GetStatus().IsLeader {
			scanContext, cancel := context.WithTimeout(ctx, logScanTimeout)
			err = s.store.AddLoggedWrites(operation, group.ScanAppliedEntries(scanContext))
			cancel()
		}
		if err != nil {
			s.config.Logger.Warn("cannot search the log for the superseded writes of a repaired register", "org", operation.Org, "id", operation.Id, "error", err)
		}
	}
}
