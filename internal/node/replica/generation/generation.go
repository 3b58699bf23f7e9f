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
	"github.com/genswitch/genswitch/internal/engine/sharing"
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
	// Scope is the organizations that are indexed. SetSettings cannot extend it.
	Scope sharing.Scope
}

// Generation is one index on one partition replica. Package composite assigns it to the generations that share it.
type Generation struct {
	key    Key
	Scheme *analysis.Scheme

	indexer   *Indexer
	catalog   *catalog.Catalog
	files     *fileSet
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
	deferred      atomic.Pointer[deferredFiles]
	pausedBacklog pausedBacklog
	// needsSweep means that a file may have become obsolete since the last pass over the files.
	needsSweep atomic.Bool
	// heapBytes is the size of the segments in no file. changeOffset is the time from openTime to the last change of an index.
	heapBytes, changeOffset atomic.Int64
	// segmentDocumentCount is the sum of that field of the orgIndexes.
	segmentDocumentCount atomic.Int64

	// mutex guards the fields below. An orgIndex's mutex may be held while taking it.
	mutex      sync.RWMutex
	orgIndexes map[*catalog.Org]*orgIndex
	// busy holds the orgIndexes with a batch or a round: only they have a backlog.
	busy map[*orgIndex]struct{}
	// parked holds the jobs that may not run now.
	parked   [jobClassCount][]job
	isClosed bool
	running  sync.WaitGroup
	scan     scanProgress
	persistState
}

// scanProgress describes the first round of the organizations that existed when the scan started.
type scanProgress struct {
	total, done          catalog.Size
	pendingCount         int
	isStarted, isWritten bool
}

func (p scanProgress) needsFlush() bool { return p.isStarted && p.pendingCount == 0 && !p.isWritten }

// Open loads what a generation has on disk and starts indexing the rest. clock is the partition
// clock. The catalog must not change during the call.
func (x *Indexer) Open(partition keyspace.PartitionID, peers Peers, documents *catalog.Catalog, clock keyspace.Timestamp,
	settings Settings,
) (*Generation, error) {
	g, err := x.newGeneration(partition, peers, documents, clock, settings)
	if err != nil {
		return nil, err
	}
	g.loadPausedBacklog()
	if err := g.reopenFiles(clock); err != nil {
		g.Close()
		return nil, fmt.Errorf("generation %q: %w", settings.Name, err)
	}
	g.startIndexing()
	return g, nil
}

func (x *Indexer) newGeneration(partition keyspace.PartitionID, peers Peers, documents *catalog.Catalog, clock keyspace.Timestamp,
	settings Settings,
) (*Generation, error) {
	scheme, err := analysis.ParseScheme(settings.Scheme)
	if err != nil {
		return nil, fmt.Errorf("generation %q: %w", settings.Name, err)
	}
	g := &Generation{
		Scheme: scheme, indexer: x, partition: partition, peers: peers, catalog: documents, schemeKey: string(settings.Scheme),
		files: newFileSet(x, x.getGenerationDirectory(partition, GetKey(settings.Generation))), key: GetKey(settings.Generation), openTime: time.Now(),
		orgIndexes: map[*catalog.Org]*orgIndex{}, busy: map[*orgIndex]struct{}{},
	}
	g.context, g.cancel = context.WithCancel(context.Background())
	g.bulk = newBulkScan(g)
	g.sweepTime, g.flushTime = g.openTime, g.openTime
	g.settings.Store(&settings)
	g.clock.Store(uint64(clock))
	g.scan.total = g.getSizeInScope()
	for _, org := range documents.GetOrgs() {
		g.getOrgIndex(org)
	}
	return g, nil
}

func (g *Generation) startIndexing() {
	g.recordMissingTexts()
	g.SetSettings(g.GetSettings())
	g.indexer.mutex.Lock()
	defer g.indexer.mutex.Unlock()
	g.indexer.generations[g] = struct{}{}
}

// GetSettings returns the current settings.
func (g *Generation) GetSettings() Settings { return *g.settings.Load() }

// SetSettings applies a new configuration.
func (g *Generation) SetSettings(settings Settings) {
	previous := g.settings.Swap(&settings)
	if !settings.Paused {
		g.clearPausedBacklog()
	}
	if !settings.Scope.ContainsScope(previous.Scope) {
		g.running.Go(g.discardOutsideScope)
	}
	g.startScan()
	g.startBatchedRounds(0)
	g.resumeJobs()
	if settings.Paused && !previous.Paused {
		g.recordBacklogAtPause()
	}
}

// NotifyChanges reports the organizations whose texts changed up to the partition clock. It does
// not wait for indexing.
func (g *Generation) NotifyChanges(orgs []*catalog.Org, clock keyspace.Timestamp) {
	if len(orgs) > 0 {
		g.recordPausedChange(clock)
	}
	g.scheduleChanges(orgs, clock)
}

func (g *Generation) scheduleChanges(orgs []*catalog.Org, clock keyspace.Timestamp) {
	for _, org := range orgs {
		g.getOrgIndex(org).scheduleRound()
	}
	if len(orgs) > 0 {
		g.needsSweep.Store(true)
	}
	g.clock.Store(uint64(clock))
	if deferred := g.deferred.Load(); deferred != nil && clock >= deferred.timestamp {
		deferred.attach()
	}
}

func (g *Generation) getOrgIndex(org *catalog.Org) *orgIndex {
	g.mutex.RLock()
	o := g.orgIndexes[org]
	g.mutex.RUnlock()
	if o != nil {
		return o
	}
	g.mutex.Lock()
	if o = g.orgIndexes[org]; o == nil {
		if g.scan.isStarted {
			o = newOrgIndex(g, org, keyspace.Timestamp(g.clock.Load())+1)
		} else {
			o = newOrgIndex(g, org, scanTimestamp)
			g.busy[o] = struct{}{}
			g.scan.pendingCount++
		}
		g.orgIndexes[org] = o
	}
	g.mutex.Unlock()
	o.scheduleRound()
	return o
}

func (g *Generation) getOrgIndexes() []*orgIndex {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	return slices.Collect(maps.Values(g.orgIndexes))
}

func (g *Generation) getBusyOrgIndexes() []*orgIndex {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	return slices.Collect(maps.Keys(g.busy))
}

func (g *Generation) setBusy(o *orgIndex, isBusy bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if isBusy {
		g.busy[o] = struct{}{}
	} else {
		delete(g.busy, o)
	}
}

// GetBacklog returns the oldest text change that is not indexed, over all organizations. The
// watermark is just before it.
func (g *Generation) GetBacklog() catalog.Backlog {
	g.startBatchedRounds(0)
	return g.getScheduledBacklog()
}

func (g *Generation) getScheduledBacklog() (backlog catalog.Backlog) {
	g.mutex.RLock()
	if g.scan.pendingCount > 0 {
		// Every organization is busy during a scan, and the controller asks many times a second.
		g.mutex.RUnlock()
		return catalog.Backlog{Timestamp: scanTimestamp, AppliedAt: g.openTime}
	}
	busy := slices.Collect(maps.Keys(g.busy))
	g.mutex.RUnlock()
	for _, o := range busy {
		backlog = backlog.Merge(o.getScheduledBacklog())
	}
	return backlog
}

// GetReplayLag returns the age of an organization's backlog, or 0 while it is being scanned.
func (g *Generation) GetReplayLag(org *catalog.Org) time.Duration {
	return g.getOrgIndex(org).getReplayLag()
}

func (o *orgIndex) getReplayLag() time.Duration {
	if backlog := o.getScheduledBacklog(); backlog.IsAfter(scanTimestamp) {
		return backlog.GetAge()
	}
	return 0
}

// VisitReplayLags passes GetReplayLag of each organization with a backlog to visit.
func (g *Generation) VisitReplayLags(visit func(org string, lag time.Duration)) {
	for _, o := range g.getBusyOrgIndexes() {
		visit(o.org.Name, o.getReplayLag())
	}
}

// GetStatus reports progress and lag.
func (g *Generation) GetStatus() *pb.GenerationStatus {
	backlog := g.getScheduledBacklog()
	lag := backlog.GetAge()
	if g.GetSettings().Paused {
		lag = g.pausedBacklog.getAge()
	}
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	total, done := g.scan.total, g.scan.done
	if g.scan.pendingCount == 0 {
		// Until the build has ended on all partitions, an edit must not look like progress.
		if settings := g.GetSettings(); settings.Ready || settings.Paused {
			total = g.getSizeInScope()
		}
		done = total
	}
	return &pb.GenerationStatus{
		GenerationId: g.GetSettings().Id, Built: g.scan.isWritten, LagSeconds: lag.Seconds(), DiskBytes: uint64(g.files.getTotalBytes()),
		DocumentsDone: uint64(min(done.DocumentCount, total.DocumentCount)), DocumentsTotal: uint64(total.DocumentCount),
		BytesDone: uint64(min(done.TextBytes, total.TextBytes)), BytesTotal: uint64(total.TextBytes),
		IsReplaying: !backlog.IsAfter(keyspace.Timestamp(g.openTime.UnixNano())), SegmentDocumentCount: uint64(g.segmentDocumentCount.Load()),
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
	for _, o := range g.getOrgIndexes() {
		o.subscription.Cancel()
		o.scheduleMutex.Lock()
		o.endBatchLocked()
		o.scheduleMutex.Unlock()
	}
}
