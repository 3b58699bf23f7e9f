package pressure

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// A sync of the log is late after toleratedSyncDelay plus twice the shortest one of the last one or two baselinePeriods.
	toleratedSyncDelay = 30 * time.Millisecond
	baselinePeriod     = 5 * time.Second
	// Background work at the minimum rate cannot have delayed a sync, so such intervals measure the delays that have another cause, such as
	// stolen CPU time. A late sync in one multiplies the tolerated delay by syncToleranceGrowth, up to maxToleratedSyncDelay, and one
	// without by controlToleranceDecay. So about 1% of them stay late. Other intervals multiply it by syncToleranceDecay, which halves it in 140 s.
	syncToleranceGrowth, controlToleranceDecay, syncToleranceDecay = 1.3, 0.997, 0.9995
	maxToleratedSyncDelay                                          = 250 * time.Millisecond
	// controlRateFactor allows for the size of the steps, when the measured rate is compared with the minimum.
	controlRateFactor = 1.1
	// A sync also seems late if this process is paused or gets no core. So the disk's part of it is measured in probes, which
	// stop with the process, and run only during background work.
	probeInterval = 10 * time.Millisecond

	initialBytesPerSecond = 128 << 20
	// The rate never falls below minBytesPerSecond plus twice the log's own rate, which the store must keep up with.
	minBytesPerSecond = 8 << 20
	// A late sync multiplies the rate by decreaseFactor. The nth interval after that multiplies it by 1 + n*growthStep,
	// up to maxGrowthFactor, so the rate stays near a real limit and soon leaves an accidental one.
	decreaseFactor  = 0.7
	growthStep      = 0.002
	maxGrowthFactor = 1.5
	// rateDecay is the weight of the past in the measured rates.
	rateDecay = 0.8
	// Many disks stall now and then at any rate, so a late sync leaves decreaseFactor of the highest rate that the disk has sustained.
	// That rate decays by sustainedDecay in each interval, and is discarded once a late sync ends in overloadedShare of the intervals.
	sustainedDecay  = 0.999
	overloadedShare = 0.42
	// throughputDecay halves a measured throughput in 14 s.
	throughputDecay = 0.995

	// Work proceeds in steps of stepDuration at the current rate, so a sync queues behind at most maxStepCount of them.
	stepDuration = 4 * time.Millisecond
	minStepBytes = 256 << 10
	maxStepBytes = 1 << 20
	maxStepCount = 2
	// Nothing waits for the steps of a build, so they are shorter.
	maxBuildStepBytes = 512 << 10
	// maxBurstDuration is how much of an unused rate may be spent later.
	maxBurstDuration = 4 * stepDuration
	// One step in floorDivisor is granted in reverse order of priority, and one to merges.
	floorDivisor = 8
)

// diskBudget paces background I/O at the highest rate that keeps the log's syncs and the index's reads on time.
type diskBudget struct {
	mutex          sync.Mutex
	bytesPerSecond float64
	isUnlimited    bool
	// growthCount is the number of intervals since the last decrease.
	growthCount int

	waiters      [classCount][]*stepRequest
	runningCount int
	grantCount   int
	// nextGrantTime is when the bytes granted so far are within the rate. timer fires then.
	nextGrantTime time.Time
	timer         *time.Timer
	spentBytes    [classCount]int64

	syncs map[*runningSync]struct{}
	// shortestSyncs belong to the current period, which began at periodStart, and to the previous one.
	shortestSyncs [2]time.Duration
	periodStart   time.Time
	// extraSyncDelay is tolerated in addition to toleratedSyncDelay.
	extraSyncDelay time.Duration

	interval diskInterval
	// peakRate is the decaying maximum of the background bytes a second, and logRate the mean of the log's.
	peakRate, logRate float64
	// meanRate is that of background work, and sustainedRate its decaying maximum since the last overload.
	meanRate, sustainedRate float64
	// recentRate is meanRate, which an overload does not reset.
	recentRate float64
	// throughput is the decaying maximum of meanRate, which an overload does not reset.
	throughput float64
	// lateShare is the recent share of intervals in which a late sync ended.
	lateShare float64
}

type runningSync struct {
	start      time.Time
	probeCount int
}

// diskInterval holds the measurements since the last adjustment.
type diskInterval struct {
	spentBytes, logBytes   int64
	longestSync            time.Duration
	hasLateSync, isLimited bool
}

type stepRequest struct {
	// byteCount is reduced to the size of the step before granted is closed.
	byteCount int64
	granted   chan struct{}
}

// Spend waits until class may cause byteCount bytes of I/O that no filesystem from WrapBackground sees.
func (c *Controller) Spend(ctx context.Context, class Class, byteCount int64) error {
	return c.disk.runSteps(ctx, class, byteCount, func(int64) error { return nil })
}

// runSteps calls runStep with sizes that add up to byteCount.
func (d *diskBudget) runSteps(ctx context.Context, class Class, byteCount int64, runStep func(byteCount int64) error) (err error) {
	for byteCount > 0 && err == nil {
		request := &stepRequest{byteCount, make(chan struct{})}
		d.updateAndGrant(func() { d.waiters[class] = append(d.waiters[class], request) })
		select {
		case <-request.granted:
			byteCount -= request.byteCount
			err = runStep(request.byteCount)
		case <-ctx.Done():
			err = ctx.Err()
		}
		d.updateAndGrant(func() {
			if index := slices.Index(d.waiters[class], request); index >= 0 {
				d.waiters[class] = slices.Delete(d.waiters[class], index, index+1)
			} else {
				d.runningCount--
			}
		})
	}
	return err
}

// updateAndGrant calls update under the mutex, and then grants the steps that are due.
func (d *diskBudget) updateAndGrant(update func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	update()
	for d.runningCount < maxStepCount {
		class, hasWaiter := d.selectClass()
		if !hasWaiter {
			return
		}
		now := time.Now()
		if delay := d.nextGrantTime.Sub(now); delay > 0 && !d.isUnlimited {
			if d.interval.isLimited = true; d.timer != nil {
				d.timer.Stop()
			}
			d.timer = time.AfterFunc(delay, func() { d.updateAndGrant(func() {}) })
			return
		}
		d.grantStep(class, now)
	}
}

func (d *diskBudget) selectClass() (Class, bool) {
	order := [...]Class{Store, Merge, Build}
	switch d.grantCount % floorDivisor {
	case 0:
		order = [...]Class{Build, Merge, Store}
	case 1:
		order = [...]Class{Merge, Store, Build}
	}
	for _, class := range order {
		if len(d.waiters[class]) > 0 {
			return class, true
		}
	}
	return 0, false
}

func (d *diskBudget) grantStep(class Class, now time.Time) {
	rate := d.bytesPerSecond
	// A disk with a write cache accepts steps during a stalled sync, and the next sync would wait for them.
	if d.isLate(d.getOldestSyncAge()) {
		rate = d.getMinRate()
	}
	request := d.waiters[class][0]
	d.waiters[class] = slices.Delete(d.waiters[class], 0, 1)
	stepBytes := max(int64(rate*stepDuration.Seconds())/minStepBytes, 1) * minStepBytes
	if request.byteCount = min(request.byteCount, stepBytes, maxStepBytes); class == Build {
		request.byteCount = min(request.byteCount, maxBuildStepBytes)
	}
	if earliest := now.Add(-maxBurstDuration); d.nextGrantTime.Before(earliest) {
		d.nextGrantTime = earliest
	}
	d.nextGrantTime = d.nextGrantTime.Add(time.Duration(float64(request.byteCount) / rate * float64(time.Second)))
	d.runningCount++
	d.grantCount++
	d.spentBytes[class] += request.byteCount
	d.interval.spentBytes += request.byteCount
	close(request.granted)
}

func (d *diskBudget) removeLimit() { d.updateAndGrant(func() { d.isUnlimited = true }) }

func (d *diskBudget) getMinRate() float64 { return minBytesPerSecond + 2*d.logRate }

func (d *diskBudget) isLate(syncDuration time.Duration) bool {
	return syncDuration > toleratedSyncDelay+d.extraSyncDelay+2*min(d.shortestSyncs[0], d.shortestSyncs[1])
}

func (d *diskBudget) getOldestSyncAge() (age time.Duration) {
	for running := range d.syncs {
		age = max(age, time.Since(running.start))
	}
	return age
}

// probeSyncs must be called in every probeInterval while isBusy.
func (d *diskBudget) probeSyncs() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for running := range d.syncs {
		running.probeCount++
	}
}

func (d *diskBudget) isLateOnDisk(running *runningSync) bool {
	return d.isLate(min(time.Since(running.start), time.Duration(running.probeCount+1)*probeInterval))
}

// isBusy reports whether background work may be the cause of a late sync.
func (d *diskBudget) isBusy() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.peakRate > minBytesPerSecond
}

// observeSync times syncLog, which makes byteCount bytes of the log durable.
func (d *diskBudget) observeSync(byteCount int64, syncLog func() error) error {
	start := time.Now()
	running := &runningSync{start: start}
	d.mutex.Lock()
	d.syncs[running] = struct{}{}
	d.mutex.Unlock()
	err := syncLog()
	duration := time.Since(start)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.syncs, running)
	if start.Sub(d.periodStart) > baselinePeriod {
		d.periodStart, d.shortestSyncs = start, [2]time.Duration{duration, d.shortestSyncs[0]}
	}
	d.shortestSyncs[0] = min(d.shortestSyncs[0], duration)
	d.interval.logBytes += byteCount
	d.interval.longestSync = max(d.interval.longestSync, duration)
	d.interval.hasLateSync = d.interval.hasLateSync || d.isLateOnDisk(running)
	return err
}

// adjustRate ends an interval, reads next.IsPaging, fills the disk's fields of next, and reports whether a sync has been late for all of it.
func (d *diskBudget) adjustRate(next *State, areReadsLate bool) (isLogStalled bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.peakRate = max(rateDecay*d.peakRate, float64(d.interval.spentBytes)/sampleInterval.Seconds())
	d.logRate = addToMean(d.logRate, float64(d.interval.logBytes)/sampleInterval.Seconds())
	d.updateSustainedRate()
	isControlInterval := d.adjustSyncTolerance()
	d.growthCount++
	switch {
	// An unused part of the rate is dropped, or a decrease would have no effect.
	case d.interval.hasLateSync && !isControlInterval || areReadsLate && d.peakRate > minBytesPerSecond:
		d.bytesPerSecond = min(max(min(decreaseFactor*d.bytesPerSecond, d.peakRate), decreaseFactor*d.sustainedRate), d.bytesPerSecond)
		d.growthCount = 0
	case d.interval.isLimited && !d.isLate(d.getOldestSyncAge()):
		d.bytesPerSecond *= min(1+growthStep*float64(d.growthCount), maxGrowthFactor)
	}
	if next.IsPaging {
		// The first second of a build would otherwise fill the disk's queue, before any read has been late.
		d.bytesPerSecond = min(d.bytesPerSecond, 2*d.peakRate)
	}
	d.bytesPerSecond = max(d.bytesPerSecond, d.getMinRate())
	next.SyncDelay = max(d.interval.longestSync, d.getOldestSyncAge())
	next.DiskBytesPerSecond, next.SpentBytes = d.bytesPerSecond, d.spentBytes
	next.ExpectedDiskBytesPerSecond = max(d.bytesPerSecond, d.throughput)
	d.interval = diskInterval{}
	return d.isLate(d.getOldestSyncAge() - sampleInterval)
}

// adjustSyncTolerance keeps the delays that a lower rate does not remove from lowering the rate.
func (d *diskBudget) adjustSyncTolerance() (isControlInterval bool) {
	d.recentRate = addToMean(d.recentRate, float64(d.interval.spentBytes)/sampleInterval.Seconds())
	isControlInterval = d.recentRate <= controlRateFactor*d.getMinRate()
	factor := syncToleranceDecay
	if isControlInterval && d.isLate(d.interval.longestSync) {
		factor = syncToleranceGrowth
	} else if isControlInterval && d.interval.longestSync > 0 {
		factor = controlToleranceDecay
	}
	tolerance := time.Duration(factor * float64(toleratedSyncDelay+d.extraSyncDelay))
	d.extraSyncDelay = min(max(tolerance, toleratedSyncDelay), maxToleratedSyncDelay) - toleratedSyncDelay
	return isControlInterval
}

func (d *diskBudget) updateSustainedRate() {
	if d.interval.hasLateSync {
		d.lateShare = addToMean(d.lateShare, 1)
	} else if !d.isLate(d.getOldestSyncAge()) {
		d.lateShare = addToMean(d.lateShare, 0)
	}
	d.meanRate = addToMean(d.meanRate, float64(d.interval.spentBytes)/sampleInterval.Seconds())
	d.throughput = max(throughputDecay*d.throughput, d.meanRate)
	if d.sustainedRate = max(sustainedDecay*d.sustainedRate, d.meanRate); d.lateShare > overloadedShare {
		d.meanRate, d.sustainedRate = 0, 0
	}
}

func addToMean(mean, sample float64) float64 { return rateDecay*mean + (1-rateDecay)*sample }
