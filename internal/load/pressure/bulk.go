package pressure

import (
	"context"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

const (
	// A node is serving until servingIntervalCount intervals after the mean number of their searches has last reached minSearchCount.
	// That outlasts the time for which routers avoid a node whose searches are delayed.
	minSearchCount       = 3
	servingIntervalCount = 30
	// Within maxSearchGap of that, one search makes it serve for gapIntervalCount. An unpaced load would delay the next ones.
	maxSearchGap     = 30 * time.Second
	gapIntervalCount = 4
	// Searches are delayed if their mean wait exceeds toleratedSearchWait plus twice the baseline. That is the least mean of
	// an interval. It rises by baselineStep in each, up to maxBaselineWait.
	toleratedSearchWait = 5 * time.Millisecond
	baselineStep        = 50 * time.Microsecond
	maxBaselineWait     = 20 * time.Millisecond

	// A MiB of bulk work takes 20 to 100 ms of CPU time on its replicas together.
	initialBulkBytesPerCore = 512 << 10
	minBulkBytesPerCore     = initialBulkBytesPerCore / 4
	// The nth interval after a delay multiplies a rate that is in use by 1 + n*bulkGrowthStep, up to maxBulkGrowthFactor.
	bulkGrowthStep      = 0.01
	maxBulkGrowthFactor = 1.1

	// Copying a byte costs 1/copyCostDivisor as much as indexing it. In maxCopyDelay, a copy sends at least sendChunkBytes for each core.
	copyCostDivisor = 8
	maxCopyDelay    = 500 * time.Millisecond
	// A copy of any size costs its receiver a flush, a compaction and several syncs.
	copyOverheadBytes = 256 << 10
	maxCopyStartDelay = 2 * time.Second
	// pauseFactor leaves a serving node three quarters of each core that merges in its process.
	pauseFactor = 3
)

// bulkBudget paces bulk records and the copies for new replicas at the highest rate that does not delay the node's searches. The write window
// cannot do that: followers, indexing and compaction do most of the work after a record has left it (journal/bulk-pacing.md).
type bulkBudget struct {
	coreCount float64
	// turn admits one waiter at a time, in order of arrival, so a new rate applies to all of them.
	turn *semaphore.Weighted

	mutex sync.Mutex
	// bytesPerSecond is infinite on a node that is not serving.
	bytesPerSecond float64
	// debtBytes were not yet within the rate at debtTime.
	debtBytes float64
	debtTime  time.Time
	interval  bulkInterval
	// servingTime is the end of the last interval with State.HasSearches.
	servingTime time.Time
	// growthCount is the number of intervals since the last delay, and servingCountdown that until the node is no longer serving.
	growthCount, servingCountdown int
	meanSearchCount, meanRate     float64
	baselineWait                  time.Duration
}

// bulkInterval holds the measurements since the last adjustment.
type bulkInterval struct {
	searchCount, spentBytes int64
	totalWait               time.Duration
	hasRemoteDelay          bool
}

func newBulkBudget(coreCount int) *bulkBudget {
	return &bulkBudget{coreCount: float64(coreCount), turn: semaphore.NewWeighted(1), bytesPerSecond: math.Inf(1), baselineWait: maxBaselineWait}
}

// RecordSearch notes a call of a search that has waited for wait, besides its own work.
func (c *Controller) RecordSearch(wait time.Duration) {
	c.bulk.mutex.Lock()
	defer c.bulk.mutex.Unlock()
	if b := c.bulk; math.IsInf(b.bytesPerSecond, 1) && time.Since(b.servingTime) < maxSearchGap {
		b.bytesPerSecond, b.servingCountdown = initialBulkBytesPerCore*b.coreCount, gapIntervalCount
	}
	c.bulk.interval.searchCount++
	c.bulk.interval.totalWait += min(wait, sampleInterval)
}

// ReportRemoteSearches notes that a node which applies this one's bulk records is serving.
func (c *Controller) ReportRemoteSearches(areDelayed bool) {
	c.bulk.mutex.Lock()
	defer c.bulk.mutex.Unlock()
	c.bulk.interval.hasRemoteDelay, c.bulk.servingCountdown = c.bulk.interval.hasRemoteDelay || areDelayed, servingIntervalCount
}

// PaceBulkWork returns when work may start that costs as much as indexing byteCount bytes, within maxDelay, or when ctx ends.
func (c *Controller) PaceBulkWork(ctx context.Context, byteCount int64, maxDelay time.Duration) {
	b := c.bulk
	if b.isServing() {
		// The records of one request arrive together, and must not time out together.
		ctx, cancel := context.WithTimeout(ctx, maxDelay-rand.N(maxDelay/2+1))
		defer cancel()
		if b.turn.Acquire(ctx, 1) == nil {
			defer b.turn.Release(1)
			for delay := b.addDebt(0); delay > 0 && ctxtime.TrySleep(ctx, min(delay, sampleInterval)); {
				delay = b.addDebt(0)
			}
		}
	}
	b.addDebt(byteCount)
}

// PaceReplicaCopy returns a writer that passes the data of a new replica to output as bulk work.
func (c *Controller) PaceReplicaCopy(ctx context.Context, output io.Writer) io.Writer {
	coreCount := time.Duration(c.coreCount)
	paceStart := sync.OnceFunc(func() { c.PaceBulkWork(ctx, copyOverheadBytes, maxCopyStartDelay/coreCount) })
	return pacedWriter{output, func(byteCount int) error {
		paceStart()
		c.PaceBulkWork(ctx, int64(byteCount/copyCostDivisor), maxCopyDelay*time.Duration(byteCount)/sendChunkBytes/coreCount)
		return ctx.Err()
	}}
}

// PauseAfterMerge follows a merge that has taken duration in the node's process, where it has the priority of searches.
func (c *Controller) PauseAfterMerge(ctx context.Context, duration time.Duration) {
	if c.bulk.isServing() {
		ctxtime.TrySleep(ctx, min(pauseFactor*duration, maxPause))
	}
}

// PauseIfSearchesAreDelayed is PauseAfterMerge for the store, whose work cannot wait on every serving node. It acts for a second after a delay.
func (c *Controller) PauseIfSearchesAreDelayed(duration time.Duration) {
	c.bulk.mutex.Lock()
	timeSinceDelay := time.Duration(c.bulk.growthCount) * sampleInterval
	c.bulk.mutex.Unlock()
	if timeSinceDelay < time.Second {
		c.PauseAfterMerge(context.Background(), duration)
	}
}

// pacedWriter calls waitForBudget before each write of up to sendChunkBytes.
type pacedWriter struct {
	output        io.Writer
	waitForBudget func(byteCount int) error
}

func (w pacedWriter) Write(data []byte) (writtenCount int, err error) {
	for chunk := range slices.Chunk(data, sendChunkBytes) {
		if err := w.waitForBudget(len(chunk)); err != nil {
			return writtenCount, err
		}
		count, err := w.output.Write(chunk)
		if writtenCount += count; err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}

func (b *bulkBudget) isServing() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return !math.IsInf(b.bytesPerSecond, 1)
}

// addDebt returns the time until the debt is paid. Work that starts before that, at its timeout, does not accumulate debt.
func (b *bulkBudget) addDebt(byteCount int64) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.interval.spentBytes += byteCount
	if math.IsInf(b.bytesPerSecond, 1) {
		return 0
	}
	now := time.Now()
	b.debtBytes, b.debtTime = max(b.debtBytes-b.bytesPerSecond*now.Sub(b.debtTime).Seconds(), float64(byteCount)), now
	return time.Duration(b.debtBytes / b.bytesPerSecond * float64(time.Second))
}

// adjustRate ends an interval, and fills the fields of next that concern bulk work.
func (b *bulkBudget) adjustRate(next *State) {
	isLimited := b.addDebt(0) > 0
	b.mutex.Lock()
	defer b.mutex.Unlock()
	interval := b.interval
	b.interval, b.growthCount, b.servingCountdown = bulkInterval{}, b.growthCount+1, max(b.servingCountdown-1, 0)
	b.meanRate = addToMean(b.meanRate, float64(interval.spentBytes)/sampleInterval.Seconds())
	b.meanSearchCount = addToMean(b.meanSearchCount, float64(interval.searchCount))
	if next.HasSearches = b.meanSearchCount >= minSearchCount; next.HasSearches {
		b.servingCountdown, b.servingTime = servingIntervalCount, time.Now()
	}
	if interval.searchCount >= minSearchCount {
		meanWait := interval.totalWait / time.Duration(interval.searchCount)
		b.baselineWait = min(b.baselineWait+baselineStep, meanWait, maxBaselineWait)
		next.AreSearchesDelayed = meanWait > toleratedSearchWait+2*b.baselineWait
	}
	// An unused part of the rate is dropped, so a load starts slowly, and a decrease has an effect.
	rate := min(b.bytesPerSecond, max(2*b.meanRate, initialBulkBytesPerCore*b.coreCount))
	growthFactor := min(1+bulkGrowthStep*float64(b.growthCount), maxBulkGrowthFactor)
	switch {
	case b.servingCountdown == 0:
		b.bytesPerSecond = math.Inf(1)
	case math.IsInf(b.bytesPerSecond, 1):
		b.bytesPerSecond = initialBulkBytesPerCore * b.coreCount
	case next.AreSearchesDelayed || interval.hasRemoteDelay:
		b.bytesPerSecond, b.growthCount = max(decreaseFactor*rate, minBulkBytesPerCore*b.coreCount), 0
	case isLimited:
		b.bytesPerSecond *= growthFactor
	default:
		b.bytesPerSecond = rate * growthFactor
	}
	next.BulkBytesPerSecond = b.bytesPerSecond
}
