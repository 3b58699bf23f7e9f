// Package changelog replicates opaque records through many Raft groups per node. The groups share
// one write-ahead log and one set of streams per peer.
package changelog

import (
	"crypto/rand"
	"encoding/binary"
	"io"

	"github.com/genswitch/genswitch/internal/node/changelog/backlog"
	"github.com/genswitch/genswitch/internal/node/changelog/freshness"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

// NodeID identifies one data directory.
type NodeID = raftgroup.NodeID

type (
	incarnation = freshness.Incarnation
	memberID    = raftgroup.MemberID
	entryID     = raftgroup.EntryID
)

// GroupID identifies a Raft group.
type GroupID uint32

// ControlGroupID is the group that holds the cluster map. Other IDs are partition IDs.
const ControlGroupID GroupID = 0

// NewNodeID returns a random NodeID.
func NewNodeID() NodeID { return NodeID(drawNonzeroBits(40)) }

// drawNonzeroBits returns a random value in [1, 2^bitCount).
func drawNonzeroBits(bitCount int) uint64 {
	for {
		var buffer [8]byte
		_, _ = rand.Read(buffer[:]) // crypto/rand.Read never returns an error.
		if value := binary.LittleEndian.Uint64(buffer[:]) >> (64 - bitCount); value != 0 {
			return value
		}
	}
}

// Class is the admission priority of a proposal. Overload refuses lower classes first.
type Class = backlog.Class

// Admission classes, from the lowest priority.
const (
	ClassBulk   = backlog.Bulk
	ClassEdit   = backlog.Edit
	ClassUrgent = backlog.Urgent
)

// Entry is a committed record. Data is never modified, and is empty for Raft's own entries, which
// still advance the applied index. The first entry of a group has index 2.
type Entry struct {
	Index uint64
	Data  []byte
	// Digest is an output of a DigestingStateMachine's Apply. It is equal on all correct replicas.
	Digest uint64
}

// Snapshot is a state machine's state at one applied index. It is written at most once.
type Snapshot interface {
	io.WriterTo
	io.Closer
}

// StateMachine is the replicated state of one group. Only Sync is called concurrently with the
// other methods.
type StateMachine interface {
	// GetAppliedIndex returns the last index that survived a restart, or 0. It is called once.
	GetAppliedIndex() uint64
	// Apply applies consecutive entries and returns one result for each. An error is fatal.
	Apply(entries []Entry) ([]any, error)
	// Sync makes durable all that Apply had returned before the call.
	Sync() error
	// CreateSnapshot captures the current state. It must be cheap: the state is streamed later.
	CreateSnapshot() (Snapshot, error)
	// Restore durably replaces all state. It need not be atomic: it is repeated after a crash.
	Restore(index uint64, r io.Reader) error
	// Destroy deletes the state of a removed replica. It is repeated after a crash.
	Destroy() error
}

// GroupStatus describes a group as one replica sees it. Its slices must not be modified.
type GroupStatus struct {
	ID GroupID
	// Leader is 0 if no leader is known.
	Leader                          NodeID
	IsLeader                        bool
	Term, CommitIndex, AppliedIndex uint64
	// Voters and Learners are empty until a new replica has received its first snapshot. While a
	// node's forgotten member is being replaced, Voters can name that node twice. It names this node
	// only if this replica votes.
	Voters, Learners []NodeID
	// IncomingVoters and OutgoingVoters are set only while the voters change. A quorum is then a majority of each.
	IncomingVoters, OutgoingVoters []NodeID
	// ProgressingLearners is set on a leader. They answer it, and are caught up or receiving data.
	ProgressingLearners []NodeID
	// PlacementVersion is the version recorded by the last applied membership change.
	PlacementVersion uint64
	// Unproven means that the disk may be old, and that the replica has not caught up yet.
	Unproven bool
	// AwaitedNodes are the voters whose answer an unproven replica still needs.
	AwaitedNodes []NodeID
	// HasStaleMajority means that a majority of the voters have old disks, so the proof needs RecoverGroups.
	HasStaleMajority bool
	// HasConflict means that the group has two histories, so the replica needs RecoverGroups.
	HasConflict bool
	// RecoveryNumber identifies the last recovery that forced the membership, or is 0.
	RecoveryNumber uint64
	// LogBytes is the size of the retained log entries.
	LogBytes int64
	// ReadCount is the number of read barriers since the replica was opened.
	ReadCount uint64
}
