package generation

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/load/diskspace"
	"github.com/genswitch/genswitch/internal/node/replica/generation/builder"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

const (
	// claimPollInterval separates the questions about a unit that is unclaimed or overdue.
	claimPollInterval = 100 * time.Millisecond
	spacePollInterval = 100 * time.Millisecond
	// unitSpaceFactor is the disk space that a unit claims for each byte of text. A file of distinct terms is larger than its text.
	unitSpaceFactor = 3
)

// unitAttempts obtains the file of one unit. It starts with one attempt, which builds the unit or copies it
// from the replica that does. While the unit is overdue it adds others, and the first file wins. That
// covers a slow or dead peer, a slow network, and a worker that gets no CPU under SCHED_IDLE.
type unitAttempts struct {
	*bulkScan
	unit    *unit
	context context.Context
	results chan attemptResult

	runningCount int
	// sources is true for the nodes that were asked as builders, and false for those only asked for a finished file.
	// lastPeer is the last other builder.
	sources        map[NodeID]bool
	self, lastPeer NodeID
	hasOverdueJob  bool
	// isBuiltByPeer means that the file of a running copy exists.
	isBuiltByPeer atomic.Bool
	// copyCount is the number of running copies.
	copyCount atomic.Int32
	pollCount int
}

type attemptResult struct {
	file *storedFile
	err  error
}

func (s *bulkScan) submitUnit(queued *unit, cost int64) {
	ix := s.owner
	ix.submitJob(job{claimClass, ix.files.directory, cost, func() {
		if s.startUnit(queued) != nil && ctxtime.TrySleep(ix.context, spacePollInterval) {
			s.submitUnit(queued, cost)
		}
	}})
}

// startUnit returns once the unit has a builder, or needs none. It fails after Close, and if a build has no space for the unit.
func (s *bulkScan) startUnit(started *unit) error {
	ix := s.owner
	if err := ix.indexer.units.slots.Acquire(ix.context, 1); err != nil {
		return err
	}
	claimedBytes := unitSpaceFactor * started.bytes
	spaceErr := ix.indexer.space.ClaimSpace(claimedBytes, func(after diskspace.Usage) bool {
		// The claims of a build end at its limit, so that they leave space for the segments of other generations.
		before := after
		before.AvailableBytes += uint64(claimedBytes)
		return after.AllowsEdits() && (!s.isBuild.Load() || before.GetBuildBytes() > 0)
	})
	if spaceErr != nil && s.isBuild.Load() {
		ix.indexer.units.slots.Release(1)
		return spaceErr
	}
	ix.indexer.activeUnitCount.Add(1)
	a := &unitAttempts{bulkScan: s, unit: started, results: make(chan attemptResult), sources: map[NodeID]bool{}}
	a.self, _, _ = ix.peers.GetNodes()
	var source NodeID
	if spaceErr == nil && (!started.mayBeIndexed || !started.isMostlyIndexed()) {
		source = a.chooseSource()
	}
	ix.running.Go(func() {
		if err := cmp.Or(a.indexUnit(source), spaceErr); err != nil && ix.context.Err() == nil {
			ix.indexer.Logger.Warn("a unit of the scan failed and is left to a later pass", "directory", ix.files.directory, "error", err)
		}
		if spaceErr == nil {
			ix.indexer.space.ReleaseSpace(claimedBytes)
		}
		ix.indexer.activeUnitCount.Add(-1)
		ix.indexer.units.slots.Release(1)
		close(started.finished)
	})
	return nil
}

// indexUnit takes the result of chooseSource, and obtains no file if that is 0.
func (a *unitAttempts) indexUnit(source NodeID) (err error) {
	var file *storedFile
	if source != 0 {
		file, err = a.obtainFile(source)
	}
	// Peers need not wait for this node's disk.
	a.unit.file, a.unit.parts = file, nil
	if close(a.unit.obtained); file == nil {
		return err
	}
	return a.owner.adoptScannedFile(file)
}

func (a *unitAttempts) obtainFile(source NodeID) (*storedFile, error) {
	var cancel context.CancelFunc
	a.context, cancel = context.WithCancel(a.owner.context)
	defer func() {
		for cancel(); a.runningCount > 0; a.runningCount-- {
			if late := <-a.results; late.err == nil {
				a.owner.files.discardFile(late.file)
			}
		}
	}()
	start, units := time.Now(), a.owner.indexer.units
	if a.requestFile(source); source == a.self {
		units.endBuild()
	}
	poll := time.NewTicker(claimPollInterval)
	defer poll.Stop()
	for {
		select {
		case <-poll.C:
			if duration := time.Since(start); duration > units.getOverdueDuration(a.unit.bytes) {
				a.addAttempt(duration)
			}
		case result := <-a.results:
			a.runningCount--
			if result.err != nil && a.runningCount == 0 && a.context.Err() == nil && !a.sources[a.self] {
				a.owner.indexer.Logger.Debug("cannot copy a unit", "node", a.lastPeer, "error", result.err)
				a.replacePeer()
			}
			if result.err == nil || a.runningCount == 0 {
				return result.file, result.err
			}
		}
	}
}

// chooseSource waits until this node can build the unit, or copy it from another that has claimed it. So a node whose workers
// are starved still copies, and where the network is the limit, replicas use it and their cores fully by indexing some units twice.
// It returns 0 after Close. If it returns this node, the caller must end the build that it has reserved.
func (a *unitAttempts) chooseSource() (source NodeID) {
	for units := a.owner.indexer.units; a.owner.context.Err() == nil; units.waitForCapacity() {
		if source == 0 && units.reserveBuild() {
			if source = a.findBuilder(a.unit, a.self, 0); source == a.self {
				return source
			}
			units.endBuild()
		} else if source == 0 {
			source = a.findBuilder(a.unit, 0, 0)
		}
		switch {
		case source != 0 && source != a.self && units.freeCopyCount.Load() > 0:
			return source
		case source != 0 && units.hasFreeWorker() && units.reserveBuild():
			return a.self
		}
	}
	return 0
}

// replacePeer asks another replica for the unit's file. If none has it, this one builds it, unless the leader has given it to another.
func (a *unitAttempts) replacePeer() {
	_, _, voters := a.owner.peers.GetNodes()
	for _, voter := range voters {
		if _, isKnown := a.sources[voter]; !isKnown && voter != a.self {
			a.sources[voter] = false
			a.startCopy(voter, &pb.CopySegmentsRequest{RequiresFinishedUnit: true})
			return
		}
	}
	if source := a.findBuilder(a.unit, a.self, a.lastPeer); !a.sources[source] {
		a.requestFile(source)
	} else {
		a.requestFile(a.self)
	}
}

// addAttempt acts on a unit that is overdue after duration.
func (a *unitAttempts) addAttempt(duration time.Duration) {
	units, stallDuration := a.owner.indexer.units, getStallDuration(a.unit.bytes)
	switch {
	case a.sources[a.self]:
		a.pollPeers()
		// One worker above idle priority makes a build end on a saturated node.
		if min(duration, units.getTimeSinceLastBuild()-starvationDelay) > stallDuration && !a.hasOverdueJob && !a.isBuiltByPeer.Load() {
			a.hasOverdueJob = true
			a.startAttempt(func() (*storedFile, error) { return a.buildUnit(overdueClass, builder.LowPriority) })
		}
	case !units.hasFreeWorker() || a.owner.isBlocked(claimClass):
	case !a.isBuiltByPeer.Load() && len(a.sources) == 1:
		// Only one replica takes the unit over, and the slow builder copies it from there.
		a.requestFile(a.findBuilder(a.unit, a.self, a.lastPeer))
	case duration > 2*stallDuration:
		a.requestFile(a.self)
	}
}

// pollPeers asks the voters in turn for a unit that this replica is building, since one may have finished it.
func (a *unitAttempts) pollPeers() {
	_, _, voters := a.owner.peers.GetNodes()
	if !a.unit.isShared || len(voters) == 0 || a.copyCount.Load() > 0 || a.owner.indexer.units.freeCopyCount.Load() <= 0 {
		return
	}
	if a.pollCount++; voters[a.pollCount%len(voters)] != a.self {
		a.startCopy(voters[a.pollCount%len(voters)], &pb.CopySegmentsRequest{RequiresFinishedUnit: true})
	}
}

func (a *unitAttempts) requestFile(source NodeID) {
	switch units := a.owner.indexer.units; {
	case a.sources[source]:
	case source == a.self:
		a.unit.isBuiltHere.Store(true)
		units.buildCount.Add(1)
		a.startAttempt(func() (*storedFile, error) {
			defer units.endBuild()
			return a.buildUnit(unitClass, builder.IdlePriority)
		})
	default:
		a.lastPeer = source
		a.startCopy(source, &pb.CopySegmentsRequest{})
	}
	a.sources[source] = true
}

func (a *unitAttempts) startCopy(source NodeID, request *pb.CopySegmentsRequest) {
	request.Unit = a.unit.id.encode()
	a.copyCount.Add(1)
	a.startAttempt(func() (*storedFile, error) {
		defer a.copyCount.Add(-1)
		defer a.isBuiltByPeer.Store(false)
		return a.owner.copyUnit(a.context, source, request, func() { a.isBuiltByPeer.Store(true) })
	})
}

func (a *unitAttempts) startAttempt(run func() (*storedFile, error)) {
	a.runningCount++
	go func() {
		file, err := run()
		a.results <- attemptResult{file, err}
	}()
}

// buildUnit looks up the unit's current texts, and only then waits for a worker.
func (a *unitAttempts) buildUnit(class jobClass, priority builder.Priority) (*storedFile, error) {
	ix := a.owner
	texts, orgs, err := a.listTexts()
	if err != nil {
		return nil, err
	}
	return ix.files.createFile(func(path string) (err error) {
		build := func(worker *builder.Worker) error {
			return worker.BuildFile(a.context, ix.GetSettings().Scheme, path, texts, orgs)
		}
		if err := ix.indexer.scheduler.runJob(a.context, job{class: class, run: func() {
			start := time.Now()
			if err = ix.runWorker(priority, build); err == nil && class == unitClass {
				ix.indexer.units.recordBuild(a.unit.bytes, time.Since(start))
			}
		}}); err != nil {
			return err
		}
		return err
	})
}

func (a *unitAttempts) listTexts() (texts *pb.TextList, orgs []*pb.OrgTexts, err error) {
	var hinted []store.HintedText
	// Texts may have grown since the plan. A later pass indexes those that do not fit.
	freeBytes := a.unit.bytes + maxUnitBytes
	for _, part := range a.unit.parts {
		hinted = append(hinted, part.listTexts(&freeBytes)...)
		orgs = append(orgs, &pb.OrgTexts{Org: part.orgIndex.org.Name, EndIndex: uint32(len(hinted))})
	}
	if texts, err = a.owner.indexer.Store.ListTexts(hinted); err == nil {
		texts.IsPaging = a.owner.indexer.Pressure.IsPaging()
	}
	return texts, orgs, err
}
