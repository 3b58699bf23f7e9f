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

	// A MiB of bulk work takes 20 to 100 ms of CPU time on its replicas together.
	initialBulkBytesPerCore = 512 << 10
	minBulkBytesPerCore     = initialBulkBytesPerCore / 4

	// Copying a byte costs 1/copyCostDivisor as much as indexing it.
	copyCostDivisor = 8
	// Copies may always send minCopyBytesPerSecond, and minCopyBytesPerSpareCore more for each core after the first, which takes about 5% of that core.
	// The searches of a saturated node wait whatever the rate, and only the new replica relieves them (journal/readers.md).
	minCopyBytesPerSecond, minCopyBytesPerSpareCore = 256 << 10, 16 << 20
	// A copy of any size costs its receiver a flush, a compaction and several syncs.
	copyOverheadBytes = 256 << 10
	maxCopyStartDelay = 2 * time.Second
	// pauseFactor leaves a serving node three quarters of each core that merges in its process.
	pauseFactor = 3
)

// bulkBudget paces bulk records and the copies for new replicas at the highest rate that does not delay the node's searches. The write window
// cannot do that: followers, indexing and compaction do most of the work after a record has left it (journal/bulk-pacing.md).
type bulkBudget struct {
	// turn admits one waiter at a time, in order of arrival, so a new rate applies to all of them.
	turn *semaphore.Weighted
	// copyTurn guards copyDueTime, at which the copied bytes so far would be sent at the least rate. On a saturated node, every wait
	// overruns its timeout by milliseconds.
	copyTurn    *semaphore.Weighted
	copyDueTime time.Time

	mutex sync.Mutex
	pacer pacer
	// debtBytes were not yet within the rate at debtTime.
	debtBytes float64
	debtTime  time.Time
	// spentBytes and hasRemoteDelay cover the current interval.
	spentBytes     int64
	hasRemoteDelay bool
	// servingTime is the end of the last interval with State.HasSearches.
	servingTime time.Time
	// servingCountdown is the number of intervals until the node is no longer serving, and bulk work is unlimited.
	servingCountdown int
	meanSearchCount  float64
}

func newBulkBudget(coreCount int) *bulkBudget {
	return &bulkBudget{turn: semaphore.NewWeighted(1), copyTurn: semaphore.NewWeighted(1), pacer: newPacer(pacerConfig{
		initialLimit: initialBulkBytesPerCore * float64(coreCount), minLimit: minBulkBytesPerCore * float64(coreCount), maxLimit: math.Inf(1),
		tolerance: 6 * time.Millisecond, maxBaseline: sampleInterval / 4,
	})}
}

// resumeServing follows each search.
func (b *bulkBudget) resumeServing() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.servingCountdown == 0 && time.Since(b.servingTime) < maxSearchGap {
		b.servingCountdown = gapIntervalCount
	}
}

// ReportRemoteSearches notes that a node which applies this one's bulk records is serving.
func (c *Controller) ReportRemoteSearches(areDelayed bool) {
	c.bulk.mutex.Lock()
	defer c.bulk.mutex.Unlock()
	c.bulk.hasRemoteDelay, c.bulk.servingCountdown = c.bulk.hasRemoteDelay || areDelayed, servingIntervalCount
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

// PaceReplicaCopy returns a writer that passes the first data of a new replica to the connection output, as bulk work and within the network's budget.
func (c *Controller) PaceReplicaCopy(ctx context.Context, output io.Writer) io.Writer {
	paceStart := sync.OnceFunc(func() { c.PaceBulkWork(ctx, copyOverheadBytes, maxCopyStartDelay/time.Duration(c.coreCount)) })
	return pacedWriter{output, func(byteCount int) error {
		paceStart()
		return c.waitForCopyBudget(ctx, byteCount)
	}}
}

// PaceReplicaPart is PaceReplicaCopy for a further response of the same copy.
func (c *Controller) PaceReplicaPart(ctx context.Context, output io.Writer) io.Writer {
	return pacedWriter{output, func(byteCount int) error { return c.waitForCopyBudget(ctx, byteCount) }}
}

func (c *Controller) waitForCopyBudget(ctx context.Context, byteCount int) error {
	b, minRate := c.bulk, minCopyBytesPerSecond+minCopyBytesPerSpareCore*time.Duration(c.coreCount-1)
	if err := b.copyTurn.Acquire(ctx, 1); err != nil {
		return err
	}
	if earliest := time.Now().Add(-sampleInterval); b.copyDueTime.Before(earliest) {
		b.copyDueTime = earliest
	}
	maxDelay := time.Second * time.Duration(byteCount) / minRate
	if b.copyDueTime = b.copyDueTime.Add(maxDelay); time.Until(b.copyDueTime) > 0 {
		c.PaceBulkWork(ctx, int64(byteCount/copyCostDivisor), maxDelay)
		if now := time.Now(); now.Before(b.copyDueTime) {
			b.copyDueTime = now
		}
	}
	b.copyTurn.Release(1)
	return c.copies.waitForBudget(ctx, byteCount)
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
	timeSinceDelay := time.Duration(c.bulk.pacer.growthCount) * sampleInterval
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
	return b.servingCountdown > 0
}

// addDebt returns the time until the debt is paid. Work that starts before that, at its timeout, does not accumulate debt.
func (b *bulkBudget) addDebt(byteCount int64) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.spentBytes += byteCount
	if b.servingCountdown == 0 {
		return 0
	}
	now := time.Now()
	b.debtBytes, b.debtTime = max(b.debtBytes-b.pacer.limit*now.Sub(b.debtTime).Seconds(), float64(byteCount)), now
	return time.Duration(b.debtBytes / b.pacer.limit * float64(time.Second))
}

// adjustRate ends an interval, and fills the fields of next that concern bulk work.
func (b *bulkBudget) adjustRate(waits waitInterval, next *State) {
	isLimited := b.addDebt(0) > 0
	b.mutex.Lock()
	defer b.mutex.Unlock()
	interval := pacerInterval{isLimited: isLimited, hasRemoteDelay: b.hasRemoteDelay}
	if b.servingCountdown > 0 {
		interval.usage = float64(b.spentBytes) / sampleInterval.Seconds()
	}
	if waits.searchCount < minSearchCount {
		// Without searches, the window alone protects the writes.
		waits = waitInterval{waitCount: 1, mean: time.Duration(b.pacer.baseline * float64(time.Second)), searchCount: waits.searchCount}
	}
	next.AreSearchesDelayed = b.pacer.adjustLimit(waits, interval)
	b.spentBytes, b.hasRemoteDelay, b.servingCountdown = 0, false, max(b.servingCountdown-1, 0)
	b.meanSearchCount = addToMean(b.meanSearchCount, float64(waits.searchCount))
	if next.HasSearches = b.meanSearchCount >= minSearchCount; next.HasSearches {
		b.servingCountdown, b.servingTime = servingIntervalCount, time.Now()
	}
	if next.BulkBytesPerSecond = b.pacer.limit; b.servingCountdown == 0 {
		next.BulkBytesPerSecond = math.Inf(1)
	}
}
