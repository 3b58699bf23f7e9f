package generation

import (
	"context"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/load/diskspace"
	"github.com/genswitch/genswitch/internal/load/pressure"
	"github.com/genswitch/genswitch/internal/node/replica/generation/builder"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// A unit is overdue after overdueDelay plus the time that it takes at overdueBytesPerSecond.
const (
	overdueDelay          = 500 * time.Millisecond
	overdueBytesPerSecond = 16 << 20
)

const (
	capacityPollInterval = 5 * time.Millisecond
	spacePollInterval    = 100 * time.Millisecond
	// unitSpaceFactor is the disk space that a unit claims for each byte of text. A file of distinct terms is larger than its text.
	unitSpaceFactor = 3
)

// unitAttempts obtains the file of one unit. It starts with one attempt, which builds the unit or copies it
// from the replica that does. While the unit is overdue it adds others, and the first file wins. That
// covers a slow or dead peer, a slow network, and a worker that gets no CPU under SCHED_IDLE.
type unitAttempts struct {
	*bulkScan
	unit *unit
	// endClaim lets the node claim its next unit.
	endClaim func()
	context  context.Context
	results  chan attemptResult

	runningCount int
	// sources holds the nodes whose file has been requested, and lastPeer the last other one.
	sources        map[NodeID]bool
	self, lastPeer NodeID
	hasOverdueJob  bool
	// builtUnitCount is the indexer's at the last check.
	builtUnitCount uint64
}

type attemptResult struct {
	file *storedFile
	err  error
}

func (s *bulkScan) submitUnit(queued *unit, cost int64) {
	g := s.generation
	g.submitJob(job{claimClass, g.files.directory, cost, func() {
		if s.startUnit(queued) != nil && ctxtime.TrySleep(g.context, spacePollInterval) {
			s.submitUnit(queued, cost)
		}
	}})
}

// startUnit returns once the unit has a worker, or needs none. It fails after Close, and if a build has no space for the unit.
func (s *bulkScan) startUnit(started *unit) error {
	g := s.generation
	if err := g.indexer.unitSlots.Acquire(g.context, 1); err != nil {
		return err
	}
	claimedBytes := unitSpaceFactor * started.bytes
	spaceErr := g.indexer.space.ClaimSpace(claimedBytes, func(after diskspace.Usage) bool {
		// The claims of a build end at its limit, so that they leave space for the segments of other generations.
		before := after
		before.AvailableBytes += uint64(claimedBytes)
		return after.AllowsEdits() && (!s.isBuild.Load() || before.GetBuildBytes() > 0)
	})
	if spaceErr != nil && s.isBuild.Load() {
		g.indexer.unitSlots.Release(1)
		return spaceErr
	}
	g.indexer.activeUnitCount.Add(1)
	claimEnded := make(chan struct{})
	a := &unitAttempts{
		bulkScan: s, unit: started, endClaim: sync.OnceFunc(func() { close(claimEnded) }),
		results: make(chan attemptResult), sources: map[NodeID]bool{}, builtUnitCount: g.indexer.builtUnitCount.Load(),
	}
	a.self, _, _ = g.peers.GetNodes()
	g.running.Go(func() {
		if err := a.indexUnit(spaceErr); err != nil && g.context.Err() == nil {
			g.indexer.Logger.Warn("a unit of the scan failed and is left to a later pass", "directory", g.files.directory, "error", err)
		}
		if spaceErr == nil {
			g.indexer.space.ReleaseSpace(claimedBytes)
		}
		a.endClaim()
		g.indexer.activeUnitCount.Add(-1)
		g.indexer.unitSlots.Release(1)
		close(started.finished)
	})
	<-claimEnded
	return nil
}

// indexUnit obtains no file if spaceErr, the result of the unit's space claim, is not nil.
func (a *unitAttempts) indexUnit(spaceErr error) (err error) {
	var file *storedFile
	if !a.unit.mayBeIndexed || !a.unit.isMostlyIndexed() {
		if err = spaceErr; err == nil {
			file, err = a.obtainFile()
		}
	}
	// Peers need not wait for this node's disk.
	a.unit.file, a.unit.parts = file, nil
	if close(a.unit.obtained); file == nil {
		return err
	}
	if err = a.generation.files.commitFile(file, pressure.Build); err == nil {
		a.generation.attachFile(file, &pressure.Yielder{})
	}
	return err
}

func (a *unitAttempts) obtainFile() (*storedFile, error) {
	var cancel context.CancelFunc
	a.context, cancel = context.WithCancel(a.generation.context)
	defer func() {
		for cancel(); a.runningCount > 0; a.runningCount-- {
			if late := <-a.results; late.err == nil {
				a.generation.files.discardFile(late.file)
			}
		}
	}()
	a.requestFile(a.chooseSource())
	overdue := time.NewTicker(overdueDelay + time.Duration(a.unit.bytes)*time.Second/overdueBytesPerSecond)
	defer overdue.Stop()
	for {
		select {
		case <-overdue.C:
			a.addAttempt()
		case result := <-a.results:
			a.runningCount--
			if result.err != nil && a.runningCount == 0 && a.context.Err() == nil && !a.sources[a.self] {
				a.generation.indexer.Logger.Debug("cannot copy a unit", "node", a.lastPeer, "error", result.err)
				a.replacePeer()
			}
			if result.err == nil || a.runningCount == 0 {
				return result.file, result.err
			}
		}
	}
}

// chooseSource returns the unit's builder, unless copies are backed up while a worker is free. So where the
// network is the limit, replicas index some units twice, and use both it and their cores fully.
func (a *unitAttempts) chooseSource() NodeID {
	x, source := a.generation.indexer, a.claimUnit(a.unit, 0)
	for source != a.self && x.freeCopyCount.Load() <= 0 && ctxtime.TrySleep(a.context, capacityPollInterval) {
		if x.scheduler.hasCapacity(unitClass) {
			return a.self
		}
	}
	return source
}

// replacePeer builds the unit, unless the leader has already given it to another replica.
func (a *unitAttempts) replacePeer() {
	if source := a.claimUnit(a.unit, a.lastPeer); !a.sources[source] {
		a.requestFile(source)
	} else {
		a.requestFile(a.self)
	}
}

func (a *unitAttempts) addAttempt() {
	x := a.generation.indexer
	previousCount := a.builtUnitCount
	a.builtUnitCount = x.builtUnitCount.Load()
	if !a.sources[a.self] {
		if x.scheduler.hasCapacity(unitClass) && !a.generation.isBlocked(claimClass) {
			// The claim lets the slow builder copy the unit from here.
			a.claimUnit(a.unit, a.lastPeer)
			a.requestFile(a.self)
		}
		return
	}
	if x.freeCopyCount.Load() > 0 {
		a.requestFile(a.claimUnit(a.unit, 0))
	}
	// One worker above idle priority makes a build end on a saturated node.
	if a.builtUnitCount == previousCount && !a.hasOverdueJob {
		a.hasOverdueJob = true
		a.startAttempt(func() (*storedFile, error) { return a.buildUnit(overdueClass, builder.LowPriority) })
	}
}

func (a *unitAttempts) requestFile(source NodeID) {
	switch {
	case a.sources[source]:
	case source == a.self:
		a.unit.isBuiltHere.Store(true)
		a.startAttempt(func() (*storedFile, error) { return a.buildUnit(unitClass, builder.IdlePriority) })
	default:
		a.lastPeer = source
		a.generation.indexer.freeCopyCount.Add(-1)
		a.endClaim()
		a.startAttempt(func() (*storedFile, error) {
			defer a.generation.indexer.freeCopyCount.Add(1)
			return a.generation.copyUnit(a.context, source, a.unit.id)
		})
	}
	a.sources[source] = true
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
	g := a.generation
	texts, orgs, err := a.listTexts()
	if err != nil {
		return nil, err
	}
	return g.files.createFile(func(path string) (err error) {
		build := func(worker *builder.Worker) error {
			return worker.BuildFile(a.context, g.GetSettings().Scheme, path, texts, orgs)
		}
		if err := g.indexer.scheduler.runJob(a.context, job{class: class, run: func() {
			a.endClaim()
			err = g.runWorker(priority, build)
		}}); err != nil {
			return err
		}
		if err == nil && class == unitClass {
			g.indexer.builtUnitCount.Add(1)
		}
		return err
	})
}

func (a *unitAttempts) listTexts() (texts *pb.TextList, orgs []*pb.OrgTexts, err error) {
	var keys []store.TextKey
	// Texts may have grown since the plan. A later pass indexes those that do not fit.
	freeBytes := a.unit.bytes + maxUnitBytes
	for _, part := range a.unit.parts {
		keys = part.appendTextKeys(keys, &freeBytes)
		orgs = append(orgs, &pb.OrgTexts{Org: part.orgIndex.org.Name, EndIndex: uint32(len(keys))})
	}
	texts, err = a.generation.indexer.Store.ListTexts(keys)
	return texts, orgs, err
}
