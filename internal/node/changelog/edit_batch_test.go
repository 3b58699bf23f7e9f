package changelog

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// batchTest proposes to the leader of group 1.
type batchTest struct {
	*testCluster
	group      *Group
	machine    *testMachine
	firstIndex uint64
	proposals  sync.WaitGroup
}

func runBatchTest(t *testing.T, test func(*testing.T, *batchTest)) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		b := &batchTest{testCluster: c}
		c.appendValues(1, 1, 0)
		b.group, b.machine = c.findReplica(c.waitForLeader(1), 1)
		b.group.update(func() { b.firstIndex = b.group.state.LastIndex })
		test(t, b)
		b.proposals.Wait()
	})
}

func (b *batchTest) proposeEdit(fillsBatch bool) (fillDelay time.Duration) {
	value := b.lastValue.Add(1)
	length, fillDelay, err := ProposeEdit(b.t.Context(), b.group, encodeValue(value, 0), 0, fillsBatch)
	if assert.NoError(b.t, err) {
		assert.Equal(b.t, value, b.machine.getValues()[length.(int)-1])
	}
	return fillDelay
}

func (b *batchTest) startEdits(count int, fillsBatch bool) {
	for range count {
		b.proposals.Go(func() { b.proposeEdit(fillsBatch) })
	}
}

func (b *batchTest) startProposal(class Class) {
	b.proposals.Go(func() {
		_, err := b.group.Propose(b.t.Context(), encodeValue(b.lastValue.Add(1), 0), class)
		assert.NoError(b.t, err)
	})
}

func (b *batchTest) countEntriesAfter(delay time.Duration) (count int) {
	time.Sleep(delay)
	synctest.Wait()
	b.group.update(func() { count = int(b.group.state.LastIndex - b.firstIndex) })
	return count
}

// runConcurrentEdits ends with a batch of two edits that has taken batchDuration, and returns the number of entries.
func (b *batchTest) runConcurrentEdits(batchDuration time.Duration) (entryCount int) {
	const hopCount = 4
	b.network.frameDelay.Store(int64(batchDuration / hopCount))
	b.startEdits(1, false)
	synctest.Wait()
	b.startEdits(2, false)
	b.proposals.Wait()
	b.network.frameDelay.Store(0)
	return 3
}

func TestSequentialEditsWaitForNoBatch(t *testing.T) {
	runBatchTest(t, func(t *testing.T, b *batchTest) {
		start := time.Now()
		for range 20 {
			require.Zero(t, b.proposeEdit(true))
		}
		require.Zero(t, time.Since(start))
	})
}

func TestEditsBehindAStalledBatchAreAppendedTogetherAtItsDeadline(t *testing.T) {
	runBatchTest(t, func(t *testing.T, b *batchTest) {
		var isStalled atomic.Bool
		isStalled.Store(true)
		b.network.setFilter(func(link, *pb.RaftMessage) bool { return !isStalled.Load() })
		b.startEdits(1, false)
		require.Equal(t, 1, b.countEntriesAfter(testTickInterval/8))
		b.startEdits(3, false)
		require.Equal(t, 1, b.countEntriesAfter(testTickInterval/8))
		b.startProposal(ClassEdit)
		b.startProposal(ClassUrgent)
		require.Equal(t, 3, b.countEntriesAfter(testTickInterval/8))
		require.Equal(t, 6, b.countEntriesAfter(testTickInterval/4))
		isStalled.Store(false)
	})
}

func TestBatchFillsForATickAndDelaysNoUrgentProposal(t *testing.T) {
	runBatchTest(t, func(t *testing.T, b *batchTest) {
		entryCount := b.runConcurrentEdits(testTickInterval / 3)
		var appendCount atomic.Int64
		b.network.setFilter(func(_ link, message *pb.RaftMessage) bool {
			if isAppendWithEntries(message) {
				appendCount.Add(1)
			}
			return true
		})
		b.proposals.Go(func() { assert.InDelta(t, 2*testTickInterval/3, b.proposeEdit(true), float64(time.Microsecond)) })
		b.startEdits(4, true)
		require.Equal(t, entryCount, b.countEntriesAfter(testTickInterval/2))
		start := time.Now()
		_, err := b.group.Propose(t.Context(), encodeValue(b.lastValue.Add(1), 0), ClassUrgent)
		require.NoError(t, err)
		require.Zero(t, time.Since(start))
		require.Equal(t, entryCount+6, b.countEntriesAfter(testTickInterval/2))
		require.EqualValues(t, 4, appendCount.Load(), "each follower gets one append for the urgent entry, and one for the batch")
	})
}

func TestBatchFillsBrieflyOnAFastNetwork(t *testing.T) {
	runBatchTest(t, func(t *testing.T, b *batchTest) {
		const batchDuration = 100 * time.Microsecond
		entryCount := b.runConcurrentEdits(batchDuration)
		b.startEdits(2, true)
		require.Equal(t, entryCount, b.countEntriesAfter((fillRatio-2)*batchDuration))
		require.Equal(t, entryCount+2, b.countEntriesAfter(batchDuration))
	})
}

func TestFullBatchStartsAtOnce(t *testing.T) {
	runBatchTest(t, func(t *testing.T, b *batchTest) {
		entryCount := b.runConcurrentEdits(testTickInterval / 3)
		b.startEdits(fullBatchEditCount-1, true)
		require.Equal(t, entryCount, b.countEntriesAfter(0))
		b.startEdits(1, true)
		require.Equal(t, entryCount+fullBatchEditCount, b.countEntriesAfter(0))
	})
}

func TestBatchOmitsEditWhoseCallerHasReturned(t *testing.T) {
	runBatchTest(t, func(t *testing.T, b *batchTest) {
		entryCount := b.runConcurrentEdits(testTickInterval / 3)
		b.startEdits(1, true)
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), testTickInterval/4)
		defer cancel()
		_, _, err := ProposeEdit(ctx, b.group, encodeValue(b.lastValue.Add(1), 0), 0, true)
		require.True(t, apierror.HasCode(err, apierror.Unavailable), err)
		require.Equal(t, entryCount+1, b.countEntriesAfter(2*testTickInterval))
	})
}

func TestBatchedEditGetsTheErrorOfASingleProposal(t *testing.T) {
	runBatchTest(t, func(t *testing.T, b *batchTest) {
		follower, _ := b.findReplica((b.waitForLeader(1)+1)%3, 1)
		_, _, err := ProposeEdit(t.Context(), follower, encodeValue(b.lastValue.Add(1), 0), 0, true)
		require.True(t, apierror.HasCode(err, apierror.NotLeader), err)
		_, _, err = ProposeEdit(t.Context(), b.group, encodeValue(b.lastValue.Add(1), 0), 7, true)
		require.True(t, apierror.HasCode(err, apierror.ReplicaNotReady), err)
		require.Zero(t, b.countEntriesAfter(2*testTickInterval))
	})
}

func TestAwaitedMembersLearnOfAConfirmationWithoutAsking(t *testing.T) {
	runBatchTest(t, func(t *testing.T, b *batchTest) {
		b.startWitnessedReads(nodeA, nodeB, nodeC)
		b.proposeEdit(true)
		var requestCount atomic.Int64
		b.network.setFilter(func(_ link, message *pb.RaftMessage) bool {
			requestCount.Add(int64(message.Digest.GetRequestedIndex()))
			return message.Body == nil
		})
		b.group.host.messenger.flushDeferredMessages()
		synctest.Wait()
		require.Zero(t, requestCount.Load())
		for nodeIndex := range 3 {
			group, _ := b.findReplica(nodeIndex, 1)
			require.Equal(t, b.group.GetStatus().CommitIndex, group.GetConfirmedIndex())
		}
	})
}

// measureWriters returns the edits a second of writers that each wait for a reply, and then for a round trip of their own.
func measureWriters(t *testing.T, writerCount int, fillsBatch bool) (editsPerSecond float64) {
	runBatchTest(t, func(_ *testing.T, b *batchTest) {
		const frameDelay, editCount = 100 * time.Microsecond, 100
		b.network.frameDelay.Store(int64(frameDelay))
		var writers sync.WaitGroup
		start := time.Now()
		for writer := range writerCount {
			writers.Go(func() {
				random := rand.New(rand.NewPCG(1, uint64(writer)))
				for range editCount {
					b.proposeEdit(fillsBatch)
					time.Sleep(time.Duration((1 + 2*random.Float64()) * float64(frameDelay)))
				}
			})
		}
		writers.Wait()
		editsPerSecond = float64(writerCount*editCount) / time.Since(start).Seconds()
	})
	return editsPerSecond
}

func TestWritersThatWaitForRepliesLoseLittleToFullBatches(t *testing.T) {
	for _, writerCount := range []int{2, 4, 8, 16, 32} {
		ratio := measureWriters(t, writerCount, true) / measureWriters(t, writerCount, false)
		require.Greater(t, ratio, 0.8, "writerCount=%d", writerCount)
	}
}
