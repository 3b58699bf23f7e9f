package divergence

import (
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	// retainedDigestCount is how far a sender may be behind for the recipient to compare them. Beyond it, the sender does.
	retainedDigestCount = 128
	// maxPendingDigestCount bounds the digests of one peer that wait for this replica to apply their indexes.
	maxPendingDigestCount = 16
)

// digestHistory holds the digests of the last applied indexes, from firstIndex on.
type digestHistory struct {
	firstIndex, lastIndex uint64
	digests               [retainedDigestCount]uint64
}

// addDigest records the index after lastIndex, or firstIndex.
func (h *digestHistory) addDigest(index, digest uint64) {
	h.lastIndex, h.digests[index%retainedDigestCount] = index, digest
}

func (h *digestHistory) findDigest(index uint64) (digest uint64, isFound bool) {
	return h.digests[index%retainedDigestCount], index >= h.firstIndex && h.lastIndex-index < retainedDigestCount
}

// digestComparison is the result of comparing this replica with one peer.
type digestComparison struct {
	// index is the last at which they were equal, or with isDifferent, the first at which they were found to differ.
	index       uint64
	isDifferent bool
	// last is the peer's last digest, or nil.
	last *pb.RaftDigest
	// requestedIndex is the greatest RaftDigest.RequestedIndex of the peer.
	requestedIndex uint64
	// pending holds the peer's digests that are ahead of this replica.
	pending []*pb.RaftDigest
	// awaitedIndex has been waited for since awaitedTick.
	awaitedIndex uint64
	awaitedTick  int64
}

// awaitIndex returns false if the peer is overdue for index or an earlier one.
func (c *digestComparison) awaitIndex(index uint64, tick, timeoutTicks int64) bool {
	if c.index >= c.awaitedIndex {
		c.awaitedIndex, c.awaitedTick = index, tick
	}
	return !c.isDifferent && tick-c.awaitedTick < timeoutTicks
}

// addPending keeps the oldest digests, so that a replica which stays behind compares some, and the newest.
func (c *digestComparison) addPending(remote *pb.RaftDigest) {
	if last := len(c.pending) - 1; last >= 0 && (c.pending[last].AppliedIndex == remote.AppliedIndex || last+1 == maxPendingDigestCount) {
		c.pending = c.pending[:last]
	}
	c.pending = append(c.pending, remote)
}

// comparePending consumes the digests that own has reached.
func (c *digestComparison) comparePending(own *digestHistory) {
	c.pending = slices.DeleteFunc(c.pending, func(remote *pb.RaftDigest) bool {
		if remote.AppliedIndex > own.lastIndex {
			return false
		}
		if digest, isFound := own.findDigest(remote.AppliedIndex); isFound {
			c.recordResult(own, remote.AppliedIndex, digest != remote.Digest)
		}
		return true
	})
}

// recordResult ignores a result about a state that this replica has replaced, or lost in a crash.
func (c *digestComparison) recordResult(own *digestHistory, index uint64, isDifferent bool) {
	if index >= max(c.index, own.firstIndex, 1) && index <= own.lastIndex && (!isDifferent || !c.isDifferent) {
		c.index, c.isDifferent = index, isDifferent
	}
}

func (c *digestComparison) isEqualThrough(index uint64) bool {
	return !c.isDifferent && c.index >= max(index, 1)
}
