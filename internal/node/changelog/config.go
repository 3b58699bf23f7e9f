package changelog

import (
	"cmp"
	"context"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/node/changelog/timing"
)

// Flow control, for each group.
const (
	maxAppendBytes      = 1 << 20
	maxInflightBytes    = 8 << 20
	maxInflightMessages = 512
	maxApplyingBytes    = 4 << 20
)

// Config configures a Host. Fields with a default are optional.
type Config struct {
	NodeID NodeID
	// FS defaults to the operating system's filesystem.
	FS vfs.FS
	// SnapshotFS creates the files of received snapshots. It defaults to FS.
	SnapshotFS vfs.FS
	Directory  string
	// MarkDirectory holds the high-water mark. It must not survive a reboot. The default is under
	// /dev/shm; if that does not exist, every restart is treated as a reboot.
	MarkDirectory string
	// SalvagedLog, if not nil, is the result of SalvageLog for the identity that this one replaces.
	SalvagedLog *pb.RaftSalvagedLog
	// Address is where other nodes reach this one.
	Address string
	// ResolveAddress returns the last known address of a node.
	ResolveAddress func(NodeID) (string, bool)
	// IsNodeReplaced, if set, reports whether another identity has taken over a node's address, or the node is retired.
	IsNodeReplaced func(NodeID) bool
	// Dial returns a shared connection to a node, or to the successor that has its SalvagedLog. The host does not close it.
	Dial func(nodeID NodeID, address string) (grpc.ClientConnInterface, error)
	// DialLink returns a new link of LinkProtocol, which ends with ctx. It must not block.
	DialLink         func(ctx context.Context, address string, handle transport.FrameHandler) Link
	OpenStateMachine func(GroupID) (StateMachine, error)
	// PreloadStateMachines, if set, may be called once by Open, before any OpenStateMachine, with the
	// groups that it is about to open. It can load them in parallel.
	PreloadStateMachines func([]GroupID) error
	// ListStoredGroups, if set, returns the groups whose state machines hold data. Open returns ErrCorrupt if the
	// log lacks one: nothing would keep a later replica from overwriting that data, or from being overwritten by it.
	ListStoredGroups func() ([]GroupID, error)
	// IsStateDamaged, if set, reports whether an error of a Snapshot means that another voter must send it.
	IsStateDamaged func(error) bool
	// MayHoldLastCopy, if set, reports whether a part of the state of a replica that has missed a split is on no other running node.
	// A snapshot or a removal waits meanwhile.
	MayHoldLastCopy func(context.Context, GroupID) bool
	// PrepareRemoval, if set, runs after a removed replica has stopped, and before its state machine is destroyed. It must have its own timeout.
	PrepareRemoval func(context.Context, GroupID)
	// OnFatalError is called at most once, after the host has stopped all groups.
	OnFatalError func(error)
	// Logger defaults to slog.Default().
	Logger *slog.Logger

	// Timing defaults to timing.NewDefault().
	Timing *timing.Timing
	// SegmentBytes is the size of a write-ahead log segment. The default is 32 MiB.
	SegmentBytes int64
	// SegmentCount is the number of segments above which the older half is released. The default
	// is 16. The log grows to four times this number for the sake of a follower that is catching up.
	SegmentCount int
	// RetainsForAbsentFollowers lets the log grow further, within the free disk space, for a follower that was recently seen.
	RetainsForAbsentFollowers bool
	// GroupBacklogBytes and NodeBacklogBytes are the sizes of proposed but unapplied entries at which
	// ClassBulk is refused. The defaults are 8 MiB and 32 MiB. The other limits are multiples of them.
	GroupBacklogBytes, NodeBacklogBytes int64
	// SnapshotBytesPerSecond limits the sum of all outgoing snapshots. The default is 128 MiB.
	SnapshotBytesPerSecond int64
}

func (c Config) fillDefaults() Config {
	if c.FS == nil {
		c.FS = vfs.Default
	}
	if c.IsNodeReplaced == nil {
		c.IsNodeReplaced = func(NodeID) bool { return false }
	}
	c.SnapshotFS = cmp.Or(c.SnapshotFS, c.FS)
	c.Logger = cmp.Or(c.Logger, slog.Default())
	c.Timing = cmp.Or(c.Timing, timing.NewDefault())
	c.SegmentBytes = cmp.Or(c.SegmentBytes, 32<<20)
	c.SegmentCount = cmp.Or(c.SegmentCount, 16)
	c.GroupBacklogBytes = cmp.Or(c.GroupBacklogBytes, 8<<20)
	c.NodeBacklogBytes = cmp.Or(c.NodeBacklogBytes, 32<<20)
	c.SnapshotBytesPerSecond = cmp.Or(c.SnapshotBytesPerSecond, 128<<20)
	return c
}
