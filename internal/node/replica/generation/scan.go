package generation

import (
	"context"
	"errors"
	"maps"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/generation/build"
	"github.com/genswitch/genswitch/internal/node/replica/generation/builder"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

const (
	// With less than this to index, a generation skips the bulk scan. One that is serving elsewhere
	// is most likely a restarted replica, which should answer again as soon as it can.
	minBulkBytes        = 64 << 10
	minServingBulkBytes = 64 << 20
	// A catch-up pass follows while the last one left more than this. Unlike rounds, it uses the scan's warm workers.
	minCatchUpBytes = 256 << 10
	// A replica offers its units until the generation is ready, and no other one has asked for them for unitRetention.
	unitRetention = time.Minute
	// buildMarkerName is an empty file in the directory of a generation while a build has units left.
	buildMarkerName = "building"
)

// bulkScan does most of a generation's scan before its rounds start, at low priority, and shares
// that work among the partition's replicas. It is only an accelerator: its files are attached like
// those found on disk, and the first round of each organization indexes whatever is still missing.
type bulkScan struct {
	*build.Scan
	owner *Index
	// isBuild means that the scan started before the generation was ready, or continues one that did. Its units then wait for disk
	// space, also once other replicas have made the generation ready. Other scans leave such units to rounds, which index in memory.
	isBuild atomic.Bool
	// hadDirectory means that the generation's directory existed at Open. Only its marker then makes the scan a build:
	// the settings may be from a replayed record that precedes the one that made the generation ready.
	hadDirectory bool
	// isLoaded is Settings.IsLoaded. The scan's view is then later than that of the other replicas, so it needs their plan.
	isLoaded bool
}

func newBulkScan(ix *Index, isLoaded bool) *bulkScan {
	return &bulkScan{owner: ix, isLoaded: isLoaded, Scan: build.NewScan(build.Config{
		Context: ix.context, Partition: ix.partition, GenerationID: uint64(ix.key.ID), GenerationUUID: []byte(ix.key.UUID),
		Peers: ix.peers, Target: buildTarget{ix}, Capacity: ix.indexer.units, Logger: ix.indexer.Logger.With("directory", ix.files.directory),
	})}
}

// startScan acts once, when the generation is first not paused. That is at the same log record on
// all replicas that were running, so they take equal views and plan equal units.
func (ix *Index) startScan() {
	if ix.GetSettings().Paused || ix.deferred.Load() != nil {
		return
	}
	ix.mutex.Lock()
	wasStarted := ix.scan.isStarted
	ix.scan.isStarted = true
	scanned := slices.Collect(maps.Values(ix.orgIndexes))
	ix.mutex.Unlock()
	if wasStarted {
		return
	}
	ix.bulk.isBuild.Store(!ix.GetSettings().Ready && !ix.GetSettings().IsActiveInMap && !ix.bulk.hadDirectory || ix.bulk.isBuild.Load() || ix.bulk.hasBuildMarker())
	views := map[*orgIndex]*catalog.View{}
	for _, o := range scanned {
		views[o] = o.getDocumentsInScope()
		o.scanRevision = views[o].TextRevision
	}
	ix.running.Go(func() {
		if ix.bulk.runPasses(ix.context, views); ix.context.Err() == nil {
			ix.bulk.setBuildMarker(false)
		}
		for _, o := range scanned {
			ix.submitJob(job{class: backgroundClass, flow: ix.files.directory, run: o.startRound})
		}
		ix.startPersistIfDue()
		for isInUse := true; isInUse; {
			wasReady := ix.GetSettings().Ready
			isInUse = ctxtime.TrySleep(ix.context, unitRetention) && (ix.bulk.IsInUse.Swap(false) || !wasReady)
		}
		ix.bulk.ReleaseUnits()
	})
}

// GetScannedRevision returns the text revision at which the bulk scan has taken org, once PinIndex has all of its units. That is well
// before the end of the scan for a large organization, whose units come first.
func (ix *Index) GetScannedRevision(org *catalog.Org) (revision keyspace.Timestamp, isScanned bool) {
	if o := ix.getOrgIndex(org); ix.bulk.HasAttachedUnits(o) {
		return o.scanRevision, true
	}
	return 0, false
}

// runPasses empties views, which would keep superseded parts of the catalog in memory.
func (s *bulkScan) runPasses(ctx context.Context, views map[*orgIndex]*catalog.View) {
	ix, scanned := s.owner, slices.Collect(maps.Keys(views))
	isServing, threshold := !s.isBuild.Load(), int64(minBulkBytes)
	if isServing && s.hadDirectory {
		threshold = minServingBulkBytes
	}
	minCopyBytes := build.GetTotalCost(ix.getSizeInScope()) / build.IndexingToCopyCostRatio
	pass := &build.Pass{}
	var peerIDs []build.UnitID
	if unscannedBytes := ix.countUnscannedBytes(views); unscannedBytes >= threshold || isServing && unscannedBytes > minCopyBytes && hasUnreadableText(views) {
		if (s.hadDirectory || s.isLoaded) && !isServing {
			peerIDs = s.WaitForPeerUnits(ctx)
		}
		pass = s.planPass(scanned, peerIDs, func(o *orgIndex) build.PlannedOrg { return build.ListDocuments(o, views[o]) })
	}
	clear(views)
	copiesOrgs := isServing || ix.GetSettings().Ready && len(peerIDs) == 0
	s.PublishUnits(pass, copiesOrgs || ix.files.getTotalBytes()+ix.heapBytes.Load() > 0)
	if pass.GetBytes() == 0 {
		if s.hadDirectory && !ix.GetSettings().Ready {
			ix.running.Go(func() { s.offerFinishedScan(ctx, scanned) })
		}
		return
	}
	if s.setBuildMarker(true); copiesOrgs {
		s.copyMissingSegments(ctx, pass)
	}
	scannedBytes := pass.GetBytes()
	if s.hadDirectory && !copiesOrgs {
		s.OfferIndexedUnits(pass)
	}
	_, _, voters := ix.peers.GetNodes()
	ix.indexer.scheduler.registerScan(pass.GetBytes() / int64(max(len(voters), 1)))
	defer ix.indexer.scheduler.unregisterScan()
	start := time.Now()
	var catchUpBytes int64
	s.RunPass(pass, func(pending map[build.Org]*roaring.Bitmap) {
		// No other node can help with a catch-up pass, so most of it runs while this one waits for the last files.
		if !isServing && len(pending) > 0 {
			catchUpBytes = s.runCatchUpPass(scanned, pending, scannedBytes)
		}
	})
	catchUpStart := time.Now()
	for previousBytes := scannedBytes; !isServing && previousBytes > 0; catchUpBytes += previousBytes {
		previousBytes = s.runCatchUpPass(scanned, nil, previousBytes)
	}
	if ctx.Err() == nil {
		ix.indexer.Logger.Info("finished a scan", "partition", ix.partition, "generation", ix.GetSettings().Name,
			"bytes", scannedBytes, "built_bytes", pass.GetBuiltBytes(), "delegated_bytes", pass.GetDelegatedBytes(),
			"duration", catchUpStart.Sub(start).Round(time.Millisecond),
			"catch_up_bytes", catchUpBytes, "catch_up_duration", time.Since(catchUpStart).Round(time.Millisecond))
	}
}

func (s *bulkScan) getBuildMarkerPath() string {
	return s.owner.indexer.FS.PathJoin(s.owner.files.directory, buildMarkerName)
}

func (s *bulkScan) hasBuildMarker() bool {
	_, err := s.owner.indexer.FS.Stat(s.getBuildMarkerPath())
	return err == nil
}

// setBuildMarker does not sync. Without the marker, a restart only indexes at a higher priority.
func (s *bulkScan) setBuildMarker(isPresent bool) {
	if !s.isBuild.Load() {
		return
	}
	x, path := s.owner.indexer, s.getBuildMarkerPath()
	var err error
	if isPresent {
		err = errors.Join(x.FS.MkdirAll(x.FS.PathDir(path), 0o700), os.WriteFile(path, nil, 0o600))
	} else {
		err = x.FS.RemoveAll(path)
	}
	if err != nil {
		x.Logger.Warn("cannot record the state of a build", "path", path, "error", err)
	}
}

// runCatchUpPass indexes what changed during a pass of previousBytes, apart from pending, and returns the size of that. It returns 0
// and does nothing unless it would halve the remainder. Rounds then take over, which have the priority of edits.
func (s *bulkScan) runCatchUpPass(scanned []*orgIndex, pending map[build.Org]*roaring.Bitmap, previousBytes int64) int64 {
	pass := s.planPass(scanned, nil, func(o *orgIndex) build.PlannedOrg { return o.listMissingDocuments(pending[o]) })
	if missingBytes := pass.GetBytes(); missingBytes < minCatchUpBytes || missingBytes > previousBytes/2 {
		return 0
	}
	return s.RunPass(pass, nil)
}

// offerFinishedScan is for a restarted replica that has no units left, while others may have. It delays no round.
func (s *bulkScan) offerFinishedScan(ctx context.Context, scanned []*orgIndex) {
	s.OfferFinishedUnits(s.planPass(scanned, s.WaitForPeerUnits(ctx), func(o *orgIndex) build.PlannedOrg { return build.ListDocuments(o, o.GetDocuments()) }))
}

// planPass returns nothing after Close. It is a job because it visits every document, and all
// partitions of a node start their scans together. Without ids, it chooses the units itself.
func (s *bulkScan) planPass(scanned []*orgIndex, ids []build.UnitID, listDocuments func(*orgIndex) build.PlannedOrg) *build.Pass {
	ix, pass := s.owner, &build.Pass{}
	_ = ix.indexer.scheduler.runJob(ix.context, job{class: backgroundClass, flow: ix.files.directory, run: func() {
		orgs := make([]build.PlannedOrg, len(scanned))
		for i, o := range scanned {
			orgs[i] = listDocuments(o)
		}
		pass = s.PlanPass(orgs, ids)
	}})
	return pass
}

// countUnscannedBytes estimates what the files on disk lack.
func (ix *Index) countUnscannedBytes(views map[*orgIndex]*catalog.View) int64 {
	var total catalog.Size
	for _, view := range views {
		total.Add(view.Size)
	}
	ix.mutex.Lock()
	defer ix.mutex.Unlock()
	ix.scan.total = total
	return build.GetTotalCost(total) - build.GetTotalCost(ix.scan.done)
}

// hasUnreadableText reads every text of views that the index lacks. Only a copy of another replica's segments can index an unreadable one.
func hasUnreadableText(views map[*orgIndex]*catalog.View) bool {
	for o, view := range views {
		for ordinal := range view.GetOrdinalCount() {
			if entry := view.GetDocument(ordinal).Entry; entry.TextTimestamp == 0 || !o.IsMissing(ordinal, entry) {
				continue
			}
			if _, err := o.readText(ordinal, view, func(builder.Text) error { return nil }); errors.Is(err, store.ErrTextUnreadable) {
				return true
			}
		}
	}
	return false
}
