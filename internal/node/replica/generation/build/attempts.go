package build

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/generation/builder"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

const (
	// claimPollInterval separates the questions about a unit that is unclaimed or overdue.
	claimPollInterval = 100 * time.Millisecond
	spacePollInterval = 100 * time.Millisecond
	// UnitSpaceFactor is the disk space that a unit claims for each byte of text. A file of distinct terms is larger than its text.
	UnitSpaceFactor = 3
)

// unitAttempts obtains the file of one unit. It starts with one attempt, which builds the unit or copies it
// from the replica that does. While the unit is overdue it adds others, and the first file wins. That
// covers a slow or dead peer, a slow network, and a worker that gets no CPU under SCHED_IDLE.
type unitAttempts struct {
	*Scan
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

	// releaseSpace ends the unit's claim of disk space. It is nil while the unit only waits for another replica. spaceMutex guards it.
	spaceMutex   sync.Mutex
	releaseSpace func()
}

type attemptResult struct {
	file File
	err  error
}

func (s *Scan) submitUnit(queued *unit, cost int64) {
	s.Target.SubmitClaim(cost, func() {
		if s.startUnit(queued) != nil && ctxtime.TrySleep(s.Context, spacePollInterval) {
			s.submitUnit(queued, cost)
		}
	})
}

// startUnit returns once the unit has a builder, or needs none. It fails after Close, and if a build has no space for the unit.
func (s *Scan) startUnit(started *unit) error {
	if err := s.Capacity.slots.Acquire(s.Context, 1); err != nil {
		return err
	}
	releaseSpace, mustWait, spaceErr := s.Target.ClaimSpace(UnitSpaceFactor * started.bytes)
	if mustWait {
		s.Capacity.slots.Release(1)
		return spaceErr
	}
	s.Capacity.ActiveUnitCount.Add(1)
	a := &unitAttempts{Scan: s, unit: started, results: make(chan attemptResult), sources: map[NodeID]bool{}}
	if spaceErr == nil {
		a.releaseSpace = releaseSpace
	}
	a.self, _, _ = s.Peers.GetNodes()
	var source NodeID
	if spaceErr == nil && (!started.mayBeIndexed || !started.isMostlyIndexed()) {
		source = a.chooseSource()
	}
	if source != a.self {
		// Two thirds of the units wait for their builders. Their claims would fill a small disk, and leave this node's workers without units.
		a.endSpaceClaim()
	}
	s.Capacity.progress.addBytes(started.bytes, 0)
	close(started.started)
	s.Target.StartGoroutine(func() {
		if err := cmp.Or(a.indexUnit(source), spaceErr); err != nil && s.Context.Err() == nil {
			s.Logger.Warn("a unit of the scan failed and is left to a later pass", "error", err)
		}
		a.endSpaceClaim()
		s.Capacity.progress.addBytes(0, started.bytes)
		s.Capacity.ActiveUnitCount.Add(-1)
		s.Capacity.slots.Release(1)
		close(started.finished)
	})
	return nil
}

// claimSpace precedes each write of the unit's file. It waits for space if the Target requires that.
func (a *unitAttempts) claimSpace() error {
	a.spaceMutex.Lock()
	defer a.spaceMutex.Unlock()
	for a.releaseSpace == nil {
		release, mustWait, err := a.Target.ClaimSpace(UnitSpaceFactor * a.unit.bytes)
		if err == nil {
			a.releaseSpace = release
		} else if !mustWait || !ctxtime.TrySleep(a.context, spacePollInterval) {
			return err
		}
	}
	return nil
}

func (a *unitAttempts) endSpaceClaim() {
	a.spaceMutex.Lock()
	defer a.spaceMutex.Unlock()
	if a.releaseSpace != nil {
		a.releaseSpace()
		a.releaseSpace = nil
	}
}

// indexUnit takes the result of chooseSource, and obtains no file if that is 0.
func (a *unitAttempts) indexUnit(source NodeID) (err error) {
	var file File
	if source != 0 {
		file, err = a.obtainFile(source)
	}
	a.endDelegation()
	// Peers need not wait for this node's disk.
	a.unit.file, a.unit.parts = file, nil
	if close(a.unit.obtained); file == nil {
		return err
	}
	err = a.Target.AttachFile(file)
	a.unit.isAttached.Store(err == nil)
	return err
}

func (a *unitAttempts) obtainFile(source NodeID) (File, error) {
	var cancel context.CancelFunc
	a.context, cancel = context.WithCancel(a.Context)
	defer func() {
		for cancel(); a.runningCount > 0; a.runningCount-- {
			if late := <-a.results; late.err == nil {
				a.Target.DiscardFile(late.file)
			}
		}
	}()
	start, units := time.Now(), a.Capacity
	if a.requestFile(source); source == a.self {
		units.endBuild()
	}
	poll := time.NewTicker(claimPollInterval)
	defer poll.Stop()
	for {
		select {
		case <-poll.C:
			if !a.sources[a.self] && a.isBuiltByPeer.Load() && units.hasFreeWorker() && !a.Target.IsBlocked() && units.isBuildFaster(a.unit) {
				a.requestFile(a.self)
			} else if duration := time.Since(start); duration > units.getOverdueDuration(a.unit.bytes) || a.sources[a.self] && duration > getStallDuration(a.unit.bytes) {
				a.addAttempt(duration)
			}
		case result := <-a.results:
			a.runningCount--
			if result.err != nil && a.runningCount == 0 && a.context.Err() == nil && !a.sources[a.self] {
				a.Logger.Debug("cannot copy a unit", "node", a.lastPeer, "error", result.err)
				a.replacePeer()
			}
			if result.err == nil || a.runningCount == 0 {
				return result.file, result.err
			}
		}
	}
}

// chooseSource waits until this node can build the unit, or copy it from another that has claimed it. So a node whose workers
// are starved still copies.
// It returns 0 after Close. If it returns this node, the caller must end the build that it has reserved.
func (a *unitAttempts) chooseSource() (source NodeID) {
	for units := a.Capacity; a.Context.Err() == nil; units.waitForCapacity() {
		mayClaim := !a.unit.isShared || !units.hasSendBacklog() && !fault.IsInjected(fault.StarveWorkers)
		if source == 0 && mayClaim && units.reserveBuild() {
			if source = a.findBuilder(a.unit, a.self, 0); source == a.self {
				return source
			}
			units.endBuild()
		} else if source == 0 {
			if source = a.findBuilder(a.unit, 0, 0); source == 0 && units.FreeCopyCount.Load() > 0 {
				source = a.delegateUnit()
			}
		}
		// The leader can remember a claim from before this node's restart.
		if source == a.self && units.reserveBuild() || source != 0 && source != a.self && units.FreeCopyCount.Load() > 0 {
			return source
		}
	}
	return 0
}

// replacePeer asks another replica for the unit's file. If none has it, this one builds it, unless the leader has given it to another.
func (a *unitAttempts) replacePeer() {
	_, _, voters := a.Peers.GetNodes()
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
	units, stallDuration := a.Capacity, getStallDuration(a.unit.bytes)
	switch {
	case a.sources[a.self]:
		a.pollPeers()
		// One worker above idle priority makes a build end on a saturated node.
		if min(duration, units.getTimeSinceLastBuild()-starvationDelay) > stallDuration && !a.hasOverdueJob && !a.isBuiltByPeer.Load() {
			a.hasOverdueJob = true
			a.startAttempt(func() (File, error) { return a.buildUnit(builder.LowPriority) })
		}
	case !units.hasFreeWorker() || a.Target.IsBlocked():
	case !a.isBuiltByPeer.Load() && len(a.sources) == 1:
		// Only one replica takes the unit over, and the slow builder copies it from there.
		a.requestFile(a.findBuilder(a.unit, a.self, a.lastPeer))
	case duration > 2*stallDuration:
		a.requestFile(a.self)
	}
}

// pollPeers asks the voters in turn for a unit that this replica is building, since one may have finished it.
func (a *unitAttempts) pollPeers() {
	_, _, voters := a.Peers.GetNodes()
	if !a.unit.isShared || len(voters) == 0 || a.copyCount.Load() > 0 || a.Capacity.FreeCopyCount.Load() <= 0 {
		return
	}
	if a.pollCount++; voters[a.pollCount%len(voters)] != a.self {
		a.startCopy(voters[a.pollCount%len(voters)], &pb.CopySegmentsRequest{RequiresFinishedUnit: true})
	}
}

func (a *unitAttempts) requestFile(source NodeID) {
	switch units := a.Capacity; {
	case a.sources[source]:
	case source == a.self:
		a.unit.isBuiltHere.Store(true)
		units.BuildCount.Add(1)
		a.startAttempt(func() (File, error) {
			defer units.endBuild()
			return a.buildUnit(builder.IdlePriority)
		})
	default:
		a.lastPeer = source
		// A voter depends on no replica but the builder.
		_, _, voters := a.Peers.GetNodes()
		a.startCopy(source, &pb.CopySegmentsRequest{AcceptsRedirect: !slices.Contains(voters, a.self)})
	}
	a.sources[source] = true
}

func (a *unitAttempts) startCopy(source NodeID, request *pb.CopySegmentsRequest) {
	a.copyCount.Add(1)
	a.startAttempt(func() (File, error) {
		defer a.copyCount.Add(-1)
		defer a.isBuiltByPeer.Store(false)
		return a.copyUnit(source, request)
	})
}

func (a *unitAttempts) startAttempt(run func() (File, error)) {
	a.runningCount++
	go func() {
		file, err := run()
		a.results <- attemptResult{file, err}
	}()
}

// buildUnit looks up the unit's current texts, and only then waits for a worker.
func (a *unitAttempts) buildUnit(priority builder.Priority) (File, error) {
	if err := a.claimSpace(); err != nil {
		return nil, err
	}
	hinted, orgs := listTexts(a.unit.parts, a.unit.bytes)
	texts, err := a.Target.LocateTexts(hinted)
	if err != nil {
		return nil, err
	}
	return a.Target.BuildFile(a.context, priority, texts, orgs, func(duration time.Duration) {
		if priority == builder.IdlePriority {
			a.Capacity.recordBuild(a.unit.bytes, duration)
		}
	})
}

func listTexts(parts []unitPart, plannedBytes int64) (hinted []store.HintedText, orgs []*pb.OrgTexts) {
	// Texts may have grown since the plan. A later pass indexes those that do not fit.
	freeBytes := plannedBytes + maxUnitBytes
	for _, part := range parts {
		hinted = append(hinted, part.listTexts(&freeBytes)...)
		orgs = append(orgs, &pb.OrgTexts{Org: part.org.GetCatalog().Name, EndIndex: uint32(len(hinted))})
	}
	return hinted, orgs
}
