package build

import (
	"context"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

// WaitForPeerUnits returns the plan with which a restarted build continues, or nil. If all replicas have restarted, their views
// differ, and so would their units. Each would then build all of its own, so followers wait up to leaderTimeout for the leader's.
func (s *Scan) WaitForPeerUnits(ctx context.Context) []UnitID {
	ids := s.listPeerUnits(ctx)
	for start := time.Now(); len(ids) == 0 && time.Since(start) < leaderTimeout; ids = s.listPeerUnits(ctx) {
		if self, leader, _ := s.Peers.GetNodes(); self == leader || s.Target.IsReady() || !ctxtime.TrySleep(ctx, claimPollInterval) {
			break
		}
	}
	return ids
}

// OfferIndexedUnits claims the units whose files precede a restart, so that other replicas copy them. It removes them from pass.
func (s *Scan) OfferIndexedUnits(pass *Pass) {
	self, _, _ := s.Peers.GetNodes()
	pass.units = slices.DeleteFunc(pass.units, func(offered *unit) bool {
		first := offered.parts[0]
		file := first.org.FindFile(first.ordinals[len(first.ordinals)/2])
		// A larger file is the result of a merge.
		if file == nil || int64(file.GetSize()) > offered.bytes || !offered.isMostlyIndexed() {
			return false
		}
		offered.file, offered.parts = file, nil
		close(offered.obtained)
		s.Target.StartGoroutine(func() { s.findBuilder(offered, self, 0) })
		return true
	})
}

// OfferFinishedUnits is for a restarted replica that has no units left, while others may have.
func (s *Scan) OfferFinishedUnits(pass *Pass) {
	s.PublishUnits(pass, true)
	s.OfferIndexedUnits(pass)
	for _, skipped := range pass.units {
		skipped.parts = nil
		close(skipped.obtained)
	}
}
