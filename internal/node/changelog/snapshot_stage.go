package changelog

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

// A leader can send a manifest in place of its state. The recipient's state machine then stages the snapshot: it fetches what it
// lacks from any member, and writes the stream that its own Restore will read. Raft sees the snapshot only after that.

// ManifestSnapshot is a Snapshot whose stream is for StageSnapshot if IsManifest returns true.
type ManifestSnapshot interface {
	IsManifest() bool
	// FinishTransfer takes the result of a manifest's transfer, which outlasts WriteTo. It precedes Close.
	FinishTransfer(error)
}

// StagingStateMachine is a StateMachine that accepts manifests.
type StagingStateMachine interface {
	// StageSnapshot is called concurrently with the other methods, but not before the previous result is discarded or restored.
	// What it writes besides output must be durable when it returns, and Destroy deletes it too.
	StageSnapshot(ctx context.Context, transfer SnapshotTransfer, manifest io.Reader, output io.Writer) (StagedSnapshot, error)
}

// SnapshotTransfer describes an incoming manifest. Its functions are safe for concurrent use.
type SnapshotTransfer struct {
	// Sources are the nodes of the other members, with the sender first. Voters are those among them that vote.
	Sources, Voters []NodeID
	// Rank differs among the members that receive snapshots at the same time.
	Rank int
	// Timeout is how long a source may be silent.
	Timeout time.Duration
	// CheckSpace returns an error unless the disk can take byteCount more.
	CheckSpace func(byteCount int64) error
	// ReportProgress keeps the sender from ending the transfer.
	ReportProgress func(fetchedBytes int)
}

// StagedSnapshot is the result of StageSnapshot.
type StagedSnapshot interface {
	// IsBaseCurrent reports whether the state that the snapshot builds on is unchanged.
	IsBaseCurrent() bool
	// Discard deletes what was staged for a snapshot that will not be restored.
	Discard()
}

// WaitForSnapshotBudget returns when byteCount more may be sent within Config.SnapshotBytesPerSecond.
func (h *Host) WaitForSnapshotBudget(ctx context.Context, byteCount int) (err error) {
	for ; byteCount > 0 && err == nil; byteCount -= snapshotChunkBytes {
		err = h.snapshotLimiter.WaitN(ctx, min(byteCount, snapshotChunkBytes))
	}
	return err
}

// isStateIdle reports whether the state machine stays unchanged for as long as mutex is held.
func (s *snapshotTransfers) isStateIdle() bool {
	g := s.group
	return !g.applier.isApplying && len(g.applier.queue) == 0 && g.redaction.pendingIndex == 0
}

// stageSnapshot writes the file of snapshot. It must be called without mutex.
func (s *snapshotTransfers) stageSnapshot(snapshot *incomingSnapshot, manifest *chunkReader, file io.Writer) error {
	g, header := s.group, snapshot.header
	machine, canStage := g.stateMachine.(StagingStateMachine)
	if !canStage {
		return g.newNotReadyError("accepts no manifest")
	}
	// The sender keeps its state only for as long as the stream is open.
	ctx := manifest.ctx
	defer context.AfterFunc(manifest.stream.Context(), snapshot.cancelTransfer)()
	// A later change of the state would make the difference useless.
	err := g.splits.prepareToDiscardState(ctx, header.Membership.GetSplits(), header.LastIndex)
	for isIdle := false; err == nil && g.update(func() { isIdle = s.isStateIdle() }) && !isIdle; {
		err = ctxtime.Sleep(ctx, g.timing.TickInterval)
	}
	if err != nil {
		return err
	}
	listOtherNodes := func(members ...uint64) (nodes []NodeID) {
		for _, node := range raftgroup.CollectNodeIDs(members) {
			if node != g.host.config.NodeID && !slices.Contains(nodes, node) {
				nodes = append(nodes, node)
			}
		}
		return nodes
	}
	var reportMutex sync.Mutex
	var reportedBytes int64
	var reportTime time.Time
	transfer := SnapshotTransfer{
		Sources: listOtherNodes(append([]uint64{header.FromMemberId}, raftgroup.ListMembers(header.Membership)...)...),
		Voters:  listOtherNodes(header.Membership.GetVoters()...), Rank: slices.Index(header.Membership.GetLearners(), header.ToMemberId) + 1,
		Timeout: manifest.timeout, CheckSpace: func(byteCount int64) error { return g.space.checkStagingSpace(snapshot, byteCount) },
		ReportProgress: func(byteCount int) {
			fetchedBytes := snapshot.fetchedBytes.Add(int64(byteCount))
			if !reportMutex.TryLock() {
				return
			}
			defer reportMutex.Unlock()
			if time.Since(reportTime) >= g.timing.TickInterval {
				_ = manifest.stream.Send(&pb.RaftSnapshotProgress{FetchedBytes: fetchedBytes - reportedBytes}) // A failure ends the stream's context.
				reportedBytes, reportTime = fetchedBytes, time.Now()
			}
		},
	}
	return encodeSnapshot(file, func(output io.Writer) (_ int64, err error) {
		snapshot.staged, err = machine.StageSnapshot(ctx, transfer, manifest, output)
		return 0, err
	})
}
