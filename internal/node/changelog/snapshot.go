package changelog

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/divergence"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

// The limits of a node. A leader sends only a part of each snapshot, and all replicas of a group can move at once.
const maxIncomingSnapshots, maxOutgoingSnapshots = 4, 12

// snapshotTransfers sends and receives the snapshots of a replica.
type snapshotTransfers struct {
	group *Group
	// incoming is set from the first byte of a snapshot until the end of its restore.
	incoming *incomingSnapshot
}

// incomingSnapshot is a snapshot on its way from a leader into the state machine.
type incomingSnapshot struct {
	id     uint64
	header *pb.RaftSnapshotHeader
	// isAccepted means that the replica's state refers to the file.
	isAccepted bool
	// cancelTransfer has no effect once the file is complete.
	cancelTransfer context.CancelFunc
	// The next two fields belong to claimRestoreSpace.
	measureFreedBytes func() (int64, error)
	claimedBytes      atomic.Int64
	// staged is nil unless the snapshot has arrived as a manifest. fetchedBytes is what the state machine has fetched for it.
	staged       StagedSnapshot
	fetchedBytes atomic.Int64
}

// snapshotProgress is what an outgoing transfer reports, without the group's mutex.
type snapshotProgress struct {
	isQueued, hasSentChunk atomic.Bool
	// sentBytes is of the last snapshot, until its recipient has caught up.
	sentBytes atomic.Int64
}

// hasAdvanced reports whether the transfer has sent data since the last call, or waits for other transfers.
func (p *snapshotProgress) hasAdvanced() bool { return p.hasSentChunk.Swap(false) || p.isQueued.Load() }

// isTransferRunning ignores a transfer that has sent nothing, and one whose recipient is silent.
func (s *snapshotTransfers) isTransferRunning() bool {
	g := s.group
	for _, peer := range g.peers {
		if peer.isSendingSnapshot && peer.snapshotProgress.sentBytes.Load() > 0 && g.tick-peer.contactTick < 2*g.timing.ElectionTicks {
			return true
		}
	}
	return false
}

// startSnapshotTransfer answers Raft's request to send a snapshot to recipient.
func (s *snapshotTransfers) startSnapshotTransfer(recipient memberID) {
	g := s.group
	peer := g.getPeer(recipient)
	if peer.isSendingSnapshot {
		return // The report of the running transfer makes Raft decide again.
	}
	peer.isSendingSnapshot = true
	isSuspended := g.space.isReplicationSuspended(peer)
	g.host.startGoroutine(func() {
		status := raft.SnapshotFinish
		if isSuspended {
			status = raft.SnapshotFailure
		} else if err := s.sendSnapshot(recipient, &peer.snapshotProgress); err != nil {
			g.logger.Debug("cannot send snapshot", "node", recipient.GetNodeID(), "error", err)
			status = raft.SnapshotFailure
			if isDamaged := g.host.config.IsStateDamaged; isDamaged != nil && isDamaged(err) {
				g.update(func() { g.leadership.yieldToAnyVoter(raftgroup.ListIncomingVoters(g.state.Membership)) })
			}
		}
		// The delay paces retries, and lets the recipient's acknowledgement arrive first.
		g.host.waitForTicks(g.timing.RetryTicks)
		g.update(func() {
			peer.isSendingSnapshot = false
			g.node.ReportSnapshot(uint64(recipient), status)
		})
	})
}

// captureSnapshot completes header and returns the matching state. It must be called without mutex.
func (s *snapshotTransfers) captureSnapshot(header *pb.RaftSnapshotHeader) (Snapshot, error) {
	g := s.group
	g.applier.applyMutex.Lock()
	defer g.applier.applyMutex.Unlock()
	g.update(func() {
		// The membership can be ahead of the state. It is committed, but the leader may need the recipient to apply it.
		membership := g.state.Membership
		// A split's child has state before its first entry, which it may be unable to commit without the recipient.
		hasState := g.appliedIndex > raftgroup.BootstrapIndex || len(membership.GetAncestors()) > 0
		if g.isLeader() && !g.isRestoring() && hasState {
			header.LeaderTerm, header.Membership = g.state.Term, g.host.attachIncarnations(membership)
			header.LastIndex, header.LastTerm = g.appliedIndex, g.log.getTerm(g.appliedIndex)
			g.getPeer(memberID(header.ToMemberId)).snapshotIndex = g.appliedIndex
		}
	})
	if header.Membership == nil {
		return nil, g.newNotReadyError("is not a leader that has the state")
	}
	return g.stateMachine.CreateSnapshot()
}

// sendSnapshot must be called without mutex.
func (s *snapshotTransfers) sendSnapshot(recipient memberID, progress *snapshotProgress) (err error) {
	g := s.group
	progress.isQueued.Store(true)
	select {
	case g.host.outgoingSnapshots <- struct{}{}:
		progress.isQueued.Store(false)
		defer func() { <-g.host.outgoingSnapshots }()
	case <-g.context.Done():
		return g.context.Err()
	}
	client, envelope, err := g.host.messenger.connectToNode(recipient.GetNodeID())
	if err != nil {
		return err
	}
	header := &pb.RaftSnapshotHeader{Envelope: envelope, GroupId: uint32(g.id), FromMemberId: uint64(g.memberID), ToMemberId: uint64(recipient)}
	snapshot, err := s.captureSnapshot(header)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, snapshot.Close()) }()
	if manifest, canBeManifest := snapshot.(ManifestSnapshot); canBeManifest && manifest.IsManifest() {
		header.IsManifest = true
		defer func() { manifest.FinishTransfer(err) }()
	}
	if err := g.digests.waitUntilSnapshotIsAllowed(header.LastIndex, recipient); err != nil {
		return err
	}

	watchInterruption := context.WithCancel
	if interruptible, isInterruptible := snapshot.(InterruptibleSnapshot); isInterruptible {
		watchInterruption = interruptible.WatchInterruption
	}
	ctx, cancel := watchInterruption(g.context)
	defer cancel()
	stallTimeout := g.timing.ConvertToDuration(g.timing.SnapshotStallTicks)
	stallTimer := time.AfterFunc(stallTimeout, cancel)
	defer stallTimer.Stop()
	stream, err := client.InstallSnapshot(ctx)
	if err != nil {
		return err
	}
	progress.sentBytes.Store(0)
	output := chunkWriter{stream, snapshot, g.host.snapshotLimiter, func(byteCount int) {
		progress.sentBytes.Add(int64(byteCount))
		stallTimer.Reset(stallTimeout)
		progress.hasSentChunk.Store(true)
	}}
	if err = stream.Send(&pb.RaftSnapshotChunk{Header: header}); err == nil && header.IsManifest {
		_, err = snapshot.WriteTo(output)
	} else if err == nil {
		err = encodeSnapshot(output, snapshot.WriteTo)
	}
	if err != nil && !errors.Is(err, io.EOF) { // After io.EOF, Recv returns the recipient's error.
		return err
	}
	for err = stream.CloseSend(); err == nil; {
		var response *pb.RaftSnapshotProgress
		response, err = stream.Recv()
		output.onSent(int(response.GetFetchedBytes()))
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// UrgentSnapshot is a Snapshot that is exempt from Config.SnapshotBytesPerSecond while IsUrgent returns true.
type UrgentSnapshot interface{ IsUrgent() bool }

// InterruptibleSnapshot is a Snapshot that can end its transfer, also while that waits for a paused recipient.
type InterruptibleSnapshot interface {
	WatchInterruption(context.Context) (context.Context, context.CancelFunc)
}

// chunkWriter sends what is written to it as snapshot chunks.
type chunkWriter struct {
	stream   pb.Raft_InstallSnapshotClient
	snapshot Snapshot
	limiter  *rate.Limiter
	onSent   func(byteCount int)
}

func (w chunkWriter) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, snapshotChunkBytes) {
		if urgent, canBeUrgent := w.snapshot.(UrgentSnapshot); !canBeUrgent || !urgent.IsUrgent() {
			if err := w.limiter.WaitN(w.stream.Context(), len(chunk)); err != nil {
				return 0, err
			}
		}
		// gRPC forbids changing a message after Send, and the caller reuses data.
		if err := w.stream.Send(&pb.RaftSnapshotChunk{Data: bytes.Clone(chunk)}); err != nil {
			return 0, err
		}
		w.onSent(len(chunk))
	}
	return len(data), nil
}

// snapshotStream is the recipient's side of InstallSnapshot.
type snapshotStream interface {
	Context() context.Context
	Recv() (*pb.RaftSnapshotChunk, error)
	Send(*pb.RaftSnapshotProgress) error
}

// chunkReader reads the data of a snapshot. It fails when ctx ends, or after timeout without a chunk.
type chunkReader struct {
	ctx     context.Context
	stream  snapshotStream
	timeout time.Duration
	data    []byte
}

func (r *chunkReader) Read(output []byte) (int, error) {
	if len(r.data) == 0 {
		ctx, cancel := context.WithTimeout(r.ctx, r.timeout)
		defer cancel()
		chunk, err := receiveUnlessCanceled(ctx, r.stream.Recv)
		if r.data = chunk.GetData(); err != nil {
			return 0, err
		}
	}
	count := copy(output, r.data)
	r.data = r.data[count:]
	return count, nil
}

// receiveSnapshot stores a snapshot in a file and offers it to Raft. It must be called without mutex, on a goroutine that Close waits for.
func (s *snapshotTransfers) receiveSnapshot(header *pb.RaftSnapshotHeader, stream snapshotStream) error {
	g := s.group
	select {
	case g.host.incomingSnapshots <- struct{}{}:
		defer func() { <-g.host.incomingSnapshots }()
	default:
		return apierror.New(apierror.Overloaded, "the node is receiving %d snapshots", maxIncomingSnapshots)
	}
	ctx, cancel := context.WithCancel(g.context)
	defer cancel()
	sender, snapshot := memberID(header.FromMemberId), &incomingSnapshot{id: drawNonzeroBits(64), header: header, cancelTransfer: cancel}
	if snapshot.measureFreedBytes = sync.OnceValues(g.space.measureStoredBytes); header.IsManifest {
		snapshot.measureFreedBytes = func() (int64, error) { return 0, nil } // The state is kept.
	}
	history := divergence.NewHistory(raftgroup.GetLastID(header), header.Membership)
	isAdmitted := func() bool {
		return g.conflicts.admitHistory(sender.GetNodeID(), history, header.FromMemberId) && g.messages.acceptsMessagesFrom(sender)
	}
	isStarted := false
	g.update(func() {
		if isStarted = isAdmitted() && s.incoming == nil && header.LeaderTerm >= g.state.Term; isStarted {
			s.incoming = snapshot
		}
	})
	if !isStarted {
		return g.newNotReadyError("accepts no snapshot now")
	}
	input := &chunkReader{ctx: ctx, stream: stream, timeout: g.timing.ConvertToDuration(g.timing.SnapshotStallTicks)}
	err := g.host.snapshotFiles.writeSnapshotFile(snapshot.id, func(file io.Writer) error {
		if header.IsManifest {
			return s.stageSnapshot(snapshot, input, file)
		}
		_, err := io.CopyBuffer(file, input, make([]byte, snapshotChunkBytes))
		return err
	}, func(fileBytes int64) error { return g.space.claimRestoreSpace(snapshot, fileBytes) }, g.splits.reserveSnapshot)
	if err == nil {
		err = g.splits.prepareToDiscardState(ctx, header.Membership.GetSplits(), header.LastIndex)
	}
	g.update(func() {
		if err == nil && snapshot.staged != nil && (!s.isStateIdle() || !snapshot.staged.IsBaseCurrent()) {
			err = g.newNotReadyError("has changed its state since the snapshot was staged")
		}
		if err == nil && isAdmitted() && !g.host.incarnations.isFenced(header.Envelope.GetSender()) {
			g.host.learnIncarnations(header.Membership.GetIncarnations()...)
			message := convertToRaftMessage(sender, g.memberID, &pb.RaftProtocolMessage{Type: int32(raftpb.MsgSnap), Term: header.LeaderTerm})
			message.Snapshot = newRaftSnapshot(history.Commit, header.Membership)
			g.node.StepMessage(message)
			g.processReady()
		}
	})
	if !snapshot.isAccepted {
		g.host.snapshotFiles.discardSnapshotFile(snapshot.id)
		if g.space.releaseRestoreSpace(snapshot); snapshot.staged != nil {
			snapshot.staged.Discard()
		}
		g.update(func() { s.incoming = nil })
	}
	return err
}

// cancelObsoleteSnapshot ends a transfer from an earlier term, which Raft would ignore. If its sender is
// paused, the stream stays open for minutes, and no snapshot of the new leader is accepted meanwhile.
func (s *snapshotTransfers) cancelObsoleteSnapshot() {
	if snapshot := s.incoming; snapshot != nil && snapshot.header.LeaderTerm < s.group.state.Term {
		snapshot.cancelTransfer()
	}
}

// acceptSnapshot records that Raft has replaced its log by the incoming snapshot. The replica may
// acknowledge it before the restore has finished, because the file is durable.
func (s *snapshotTransfers) acceptSnapshot() *incomingSnapshot {
	g := s.group
	snapshot, previousMembership := s.incoming, g.state.Membership
	snapshot.isAccepted = true
	g.log.resetToSnapshot(raftgroup.GetLastID(snapshot.header))
	g.state.SnapshotId, g.state.Membership = snapshot.id, snapshot.header.Membership
	g.configureRaft(raftgroup.MergeMemberships(g.state.Membership, previousMembership))
	g.proposals.abandonProposals("a snapshot replaced the log")
	return snapshot
}

// restoreSnapshot runs on the apply goroutine.
func (s *snapshotTransfers) restoreSnapshot(snapshot *incomingSnapshot) error {
	g := s.group
	defer g.space.releaseRestoreSpace(snapshot)
	g.applier.syncMutex.Lock()
	defer g.applier.syncMutex.Unlock()
	g.applier.applyMutex.Lock()
	defer g.applier.applyMutex.Unlock()
	if g.context.Err() != nil {
		return nil
	}
	index := snapshot.header.LastIndex
	g.update(func() { g.digests.isReplacingRedactedState = g.digests.hasRedactedDigests() })
	if err := g.host.snapshotFiles.restoreSnapshotFile(snapshot.id, index, g.stateMachine.Restore); err != nil {
		return err
	}
	if err := g.splits.createChildren(); err != nil {
		return err
	}
	g.logger.Info("restored snapshot", "index", index)
	resetDigests := g.digests.loadDigest(index)
	g.update(func() {
		s.incoming = nil
		g.appliedIndex = index
		resetDigests()
	})
	return nil
}
