package generation

import (
	"context"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/engine/search"
)

// waitForPeerUnits returns the plan with which a restarted build continues, or nil. If all replicas have restarted, their views
// differ, and so would their units. Each would then build all of its own, so followers wait up to leaderTimeout for the leader's.
func (ix *Index) waitForPeerUnits(ctx context.Context) []unitID {
	ids := ix.listPeerUnits(ctx)
	for start := time.Now(); len(ids) == 0 && time.Since(start) < leaderTimeout; ids = ix.listPeerUnits(ctx) {
		if self, leader, _ := ix.peers.GetNodes(); self == leader || ix.GetSettings().Ready || !ctxtime.TrySleep(ctx, claimPollInterval) {
			break
		}
	}
	return ids
}

// offerIndexedUnits claims the units whose files precede a restart, so that other replicas copy them. It returns the remaining ones.
func (s *bulkScan) offerIndexedUnits(units []*unit) []*unit {
	self, _, _ := s.owner.peers.GetNodes()
	return slices.DeleteFunc(units, func(offered *unit) bool {
		file := offered.parts[0].findFile()
		// A larger file is the result of a merge.
		if file == nil || int64(file.GetSize()) > offered.bytes || !offered.isMostlyIndexed() {
			return false
		}
		offered.file, offered.parts = file, nil
		close(offered.obtained)
		s.owner.running.Go(func() { s.findBuilder(offered, self, 0) })
		return true
	})
}

// offerFinishedScan is for a restarted replica that has no units left, while others may have. It delays no round.
func (s *bulkScan) offerFinishedScan(ctx context.Context, scanned []*orgIndex) {
	units := s.planPass(scanned, s.owner.waitForPeerUnits(ctx), func(o *orgIndex) plannedOrg { return o.listDocuments(o.getDocumentsInScope()) })
	s.publishUnits(units, true)
	for _, skipped := range s.offerIndexedUnits(units) {
		skipped.parts = nil
		close(skipped.obtained)
	}
}

// findFile returns the file that has the part's middle document, or nil.
func (p unitPart) findFile() *storedFile {
	o, files := p.orgIndex, p.orgIndex.owner.files
	o.mutex.Lock()
	defer o.mutex.Unlock()
	files.mutex.Lock()
	defer files.mutex.Unlock()
	return files.files[o.index.GetFile(search.Ordinal(p.ordinals[len(p.ordinals)/2]))]
}
