// Package backlog counts the unapplied log entries of a node, and decides which proposals fit.
package backlog

import "sync/atomic"

// Class is the admission priority of a proposal. Overload refuses lower classes first.
type Class int

// Admission classes, from the lowest priority.
const (
	Bulk Class = iota
	Edit
	Urgent
)

// Limits as multiples of Node.GroupLimit or Node.NodeLimit.
const (
	editFactor       = 3
	entryCacheFactor = 6
	followerFactor   = 16
)

// Sizes describes one replica, in bytes.
type Sizes struct {
	// Proposed counts the unapplied entries of a leader.
	Proposed int64
	// Followed counts the committed, unapplied entries of a follower.
	Followed int64
	// Unapplied counts all unapplied entries. Only these are cached in memory.
	Unapplied int64
	// Urgent counts pending proposals of that class.
	Urgent int64
}

// Node is the sum of all Shares. It is safe for concurrent use.
type Node struct {
	// GroupLimit and NodeLimit are the sizes at which Bulk is refused. They are immutable.
	GroupLimit, NodeLimit int64

	proposed, followed, unapplied, urgent atomic.Int64
	// reduced is closed when a backlog shrinks. It is nil while no proposal waits.
	reduced atomic.Pointer[chan struct{}]
}

// IsEntryCacheFull means that new entries are read back from disk when they are applied.
func (n *Node) IsEntryCacheFull() bool { return n.unapplied.Load() > entryCacheFactor*n.NodeLimit }

// IsApplyQueueFull means that a follower accepts no more entries, because it could not truncate them.
func (n *Node) IsApplyQueueFull(committedBytes int64) bool {
	return committedBytes > followerFactor*n.GroupLimit
}

// IsApplyLagging means that a replica would refuse edits if it led.
func (n *Node) IsApplyLagging(committedBytes int64) bool {
	return committedBytes > editFactor*n.GroupLimit
}

func (n *Node) subscribeToReduction() <-chan struct{} {
	for {
		if reduced := n.reduced.Load(); reduced != nil {
			return *reduced
		}
		n.reduced.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

// Share is one replica's part of a Node. It is not safe for concurrent use.
type Share struct {
	node  *Node
	sizes Sizes
}

// NewShare returns an empty share.
func (n *Node) NewShare() Share { return Share{node: n} }

// SetSizes replaces the share, and wakes the waiting proposals if it shrinks.
func (s *Share) SetSizes(sizes Sizes) {
	// One replica that is catching up must not stop the bulk writes of all others.
	sizes.Followed = min(sizes.Followed, s.node.GroupLimit)
	previous, total := s.sizes, s.node
	if sizes == previous {
		return
	}
	s.sizes = sizes
	total.proposed.Add(sizes.Proposed - previous.Proposed)
	total.followed.Add(sizes.Followed - previous.Followed)
	total.unapplied.Add(sizes.Unapplied - previous.Unapplied)
	total.urgent.Add(sizes.Urgent - previous.Urgent)
	if sizes.Proposed < previous.Proposed || sizes.Followed < previous.Followed || sizes.Urgent < previous.Urgent {
		if reduced := total.reduced.Swap(nil); reduced != nil {
			close(*reduced)
		}
	}
}

// hasCapacity ignores the size of the new entry, so that small entries cannot starve a large one.
func (s *Share) hasCapacity(class Class) bool {
	switch total := s.node; class {
	case Urgent:
		return s.sizes.Urgent < total.GroupLimit && total.urgent.Load() < total.NodeLimit
	case Edit:
		return s.sizes.Proposed < editFactor*total.GroupLimit && total.proposed.Load() < editFactor*total.NodeLimit
	default:
		return s.sizes.Proposed < total.GroupLimit && total.proposed.Load()+total.followed.Load() < total.NodeLimit
	}
}

// CheckCapacity returns nil if class is admitted, and otherwise a channel that is closed when it is
// worth checking again.
func (s *Share) CheckCapacity(class Class) <-chan struct{} {
	if s.hasCapacity(class) {
		return nil
	}
	// Another group may reduce the backlog between the first check and the subscription.
	if reduced := s.node.subscribeToReduction(); !s.hasCapacity(class) {
		return reduced
	}
	return nil
}
