package generation

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

// ID identifies a generation. It is never reused.
type ID uint64

// scanTimestamp precedes every change. It is the backlog of an organization that has not been
// scanned, or that has lost documents, so such an organization's watermark passes nothing.
const scanTimestamp keyspace.Timestamp = 1

// Settings is what the partition's configuration says about a generation.
type Settings struct {
	*pb.Generation
	IsActive bool
}

// Generation is one generation on one partition replica.
type Generation struct {
	Scheme *analysis.Scheme

	indexer   *Indexer
	catalog   *catalog.Catalog
	directory string
	schemeKey string
	partition keyspace.PartitionID
	peers     Peers
	bulk      *bulkScan
	openTime  time.Time
	// context ends at Close.
	context  context.Context
	cancel   context.CancelFunc
	settings atomic.Pointer[Settings]
	// clock is the partition clock up to which every text change has been reported to NotifyChanges.
	clock atomic.Uint64
	// deferred holds the scan back while it is not nil.
	deferred atomic.Pointer[deferredFiles]
	// needsSweep means that a file may have become obsolete since the last pass over the files.
	needsSweep atomic.Bool

	// mutex guards the fields below. A tracker's mutex may be held while taking it.
	mutex    sync.RWMutex
	trackers map[*catalog.Org]*tracker
	// busy holds the trackers with a round queued or running: only they have a backlog.
	busy map[*tracker]struct{}
	// parked holds the jobs that may not run now, by kind.
	parked   [jobKindCount][]job
	isClosed bool
	running  sync.WaitGroup
	scan     scanProgress
	persistState
	// files holds the files whose segments have been attached.
	files          map[*segment.File][]segment.Entry
	nextFileNumber uint64
}

// scanProgress describes the first round of the organizations that existed when the scan started.
type scanProgress struct {
	total, done          catalog.Size
	pendingCount         int
	isStarted, isDurable bool
}

// Open loads what a generation has on disk and starts indexing the rest. clock is the partition
// clock. The catalog must not change during the call.
func (x *Indexer) Open(partition keyspace.PartitionID, peers Peers, documents *catalog.Catalog, clock keyspace.Timestamp, settings Settings) (*Generation, error) {
	g, err := x.newGeneration(partition, peers, documents, clock, settings)
	if err != nil {
		return nil, err
	}
	if err := g.reopenFiles(clock); err != nil {
		g.Close()
		return nil, fmt.Errorf("generation %q: %w", settings.Name, err)
	}
	g.startIndexing()
	return g, nil
}

func (x *Indexer) newGeneration(partition keyspace.PartitionID, peers Peers, documents *catalog.Catalog, clock keyspace.Timestamp, settings Settings) (*Generation, error) {
	scheme, err := analysis.ParseScheme(settings.Scheme)
	if err != nil {
		return nil, fmt.Errorf("generation %q: %w", settings.Name, err)
	}
	g := &Generation{
		Scheme: scheme, indexer: x, partition: partition, peers: peers, catalog: documents, schemeKey: string(settings.Scheme),
		directory: x.getGenerationDirectory(partition, ID(settings.Id)), openTime: time.Now(),
		trackers: map[*catalog.Org]*tracker{}, busy: map[*tracker]struct{}{}, files: map[*segment.File][]segment.Entry{},
	}
	g.context, g.cancel = context.WithCancel(context.Background())
	g.bulk = newBulkScan(g)
	g.settings.Store(&settings)
	g.clock.Store(uint64(clock))
	g.scan.total = documents.GetSize()
	for _, org := range documents.GetOrgs() {
		g.getTracker(org)
	}
	return g, nil
}

func (g *Generation) startIndexing() {
	g.SetSettings(g.GetSettings())
	g.indexer.mutex.Lock()
	defer g.indexer.mutex.Unlock()
	g.indexer.generations[g] = struct{}{}
}

// GetSettings returns the current settings.
func (g *Generation) GetSettings() Settings { return *g.settings.Load() }

// SetSettings applies a new configuration.
func (g *Generation) SetSettings(settings Settings) {
	g.settings.Store(&settings)
	g.startScan()
	g.resumeJobs()
}

// NotifyChanges reports the organizations whose texts changed up to the partition clock. It does
// not wait for indexing.
func (g *Generation) NotifyChanges(orgs []*catalog.Org, clock keyspace.Timestamp) {
	for _, org := range orgs {
		g.getTracker(org).scheduleRound()
	}
	if len(orgs) > 0 {
		g.needsSweep.Store(true)
	}
	g.clock.Store(uint64(clock))
	if deferred := g.deferred.Load(); deferred != nil && clock >= deferred.timestamp {
		deferred.attach()
	}
}

func (g *Generation) getTracker(org *catalog.Org) *tracker {
	g.mutex.RLock()
	t := g.trackers[org]
	g.mutex.RUnlock()
	if t != nil {
		return t
	}
	g.mutex.Lock()
	if t = g.trackers[org]; t == nil {
		if g.scan.isStarted {
			t = newTracker(g, org, keyspace.Timestamp(g.clock.Load())+1)
		} else {
			t = newTracker(g, org, scanTimestamp)
			g.busy[t] = struct{}{}
			g.scan.pendingCount++
		}
		g.trackers[org] = t
	}
	g.mutex.Unlock()
	t.scheduleRound()
	return t
}

func (g *Generation) getTrackers() []*tracker {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	return slices.Collect(maps.Values(g.trackers))
}

// GetBacklog returns the oldest text change that is not indexed, over all organizations. The
// watermark is just before it.
func (g *Generation) GetBacklog() (backlog catalog.Backlog) {
	g.mutex.RLock()
	if g.scan.pendingCount > 0 {
		// Every organization is busy during a scan, and the controller asks many times a second.
		g.mutex.RUnlock()
		return catalog.Backlog{Timestamp: scanTimestamp, AppliedAt: g.openTime}
	}
	busy := slices.Collect(maps.Keys(g.busy))
	g.mutex.RUnlock()
	for _, t := range busy {
		backlog = backlog.Merge(t.subscription.GetBacklog())
	}
	return backlog
}

// GetReplayLag returns the age of an organization's backlog, or 0 while it is being scanned.
func (g *Generation) GetReplayLag(org *catalog.Org) time.Duration {
	if backlog := g.getTracker(org).subscription.GetBacklog(); backlog.IsAfter(scanTimestamp) {
		return backlog.GetAge()
	}
	return 0
}

// GetStatus reports progress and lag.
func (g *Generation) GetStatus() *pb.GenerationStatus {
	lag := g.GetBacklog().GetAge()
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	total, done := g.scan.total, g.scan.done
	if g.scan.pendingCount == 0 {
		total = g.catalog.GetSize()
		done = total
	}
	return &pb.GenerationStatus{
		GenerationId: g.GetSettings().Id, Built: g.scan.isDurable, LagSeconds: lag.Seconds(), DiskBytes: uint64(g.getFileBytesLocked()),
		DocumentsDone: uint64(min(done.DocumentCount, total.DocumentCount)), DocumentsTotal: uint64(total.DocumentCount),
		BytesDone: uint64(min(done.TextBytes, total.TextBytes)), BytesTotal: uint64(total.TextBytes),
	}
}

func (g *Generation) recordScanProgress(done catalog.Size, finishedOrgCount int) {
	g.mutex.Lock()
	g.scan.done.Add(done)
	g.scan.pendingCount -= finishedOrgCount
	g.mutex.Unlock()
	g.startPersistIfDue()
}

// Close stops indexing and waits for running jobs. It keeps the files. Views stay usable.
func (g *Generation) Close() {
	g.indexer.mutex.Lock()
	delete(g.indexer.generations, g)
	g.indexer.mutex.Unlock()
	g.mutex.Lock()
	g.isClosed = true
	g.mutex.Unlock()
	g.cancel()
	g.running.Wait()
	g.bulk.releaseUnits()
	for _, t := range g.getTrackers() {
		t.subscription.Cancel()
	}
}
