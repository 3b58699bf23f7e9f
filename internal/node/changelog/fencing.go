package changelog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
	"github.com/genswitch/genswitch/internal/node/changelog/wal"
)

var (
	// ErrFenced means that a later copy of this node's data has run. The next Open proves all replicas again.
	ErrFenced = errors.New("a later copy of this node's data directory has run")
	// ErrDuplicate means that a later copy of this node's data is running. This one must give up its NodeID.
	ErrDuplicate = errors.New("a later copy of this node's data directory is running")
)

// incarnationTable holds the latest known incarnation of each node. It is safe for concurrent use.
type incarnationTable struct {
	wal *wal.Log
	// own is immutable. The table has an entry for this node only if another copy of it has run.
	own incarnation
	// mutex orders changes and their records. No other lock is taken under it, except the log's.
	mutex sync.Mutex
	// known is replaced, never modified.
	known atomic.Pointer[map[NodeID]*pb.RaftIncarnation]
	// stateCount is the number of state records since the start or the last rewriteRecord.
	stateCount atomic.Uint64
}

func (t *incarnationTable) getLatest(nodeID NodeID) *pb.RaftIncarnation {
	return (*t.known.Load())[nodeID]
}

func (t *incarnationTable) isFenced(candidate *pb.RaftIncarnation) bool {
	latest := incarnation(t.getLatest(NodeID(candidate.GetNodeId())).GetValue())
	return incarnation(candidate.GetValue()).IsFencedBy(latest) && !fault.IsInjected(fault.SkipFencing)
}

// storeIfLater takes effect at once, and is durable before any record that is appended after it returns.
func (t *incarnationTable) storeIfLater(candidate *pb.RaftIncarnation) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	nodeID := NodeID(candidate.GetNodeId())
	if incarnation(candidate.GetValue()).GetCounter() > incarnation(t.getLatest(nodeID).GetValue()).GetCounter() {
		known := maps.Clone(*t.known.Load())
		known[nodeID] = candidate
		t.known.Store(&known)
		t.wal.Append([]wal.Record{encodeIncarnationRecord(t.own, candidate)}, func([]wal.Location) {})
	}
}

// rewriteRecord copies the table to the end of the write-ahead log.
func (t *incarnationTable) rewriteRecord() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.stateCount.Store(0)
	known := slices.Collect(maps.Values(*t.known.Load()))
	t.wal.Append([]wal.Record{encodeIncarnationRecord(t.own, known...)}, func([]wal.Location) {})
}

// countStateRecord repeats own in the log at doubling distances. The other voters ignore a salvaged log without it.
func (t *incarnationTable) countStateRecord() {
	if bits.OnesCount64(t.stateCount.Add(1)) == 1 {
		t.wal.Append([]wal.Record{encodeIncarnationRecord(t.own)}, func([]wal.Location) {})
	}
}

// attachIncarnations returns a copy of membership to send to other nodes. Whoever learns of a
// membership thus fences the same copies as the voters that answered their successors' proofs.
func (h *Host) attachIncarnations(membership *pb.RaftMembership) *pb.RaftMembership {
	attached := membership.CloneVT()
	for _, nodeID := range raftgroup.CollectNodeIDs(raftgroup.ListMembers(membership)) {
		if nodeID == h.config.NodeID {
			attached.Incarnations = append(attached.Incarnations, h.describeIncarnation())
		} else if latest := h.incarnations.getLatest(nodeID); latest != nil {
			attached.Incarnations = append(attached.Incarnations, latest)
		}
	}
	return attached
}

func (h *Host) describeIncarnation() *pb.RaftIncarnation {
	return &pb.RaftIncarnation{NodeId: uint64(h.config.NodeID), Value: uint64(h.incarnations.own), Address: h.config.Address}
}

// learnIncarnations ignores nil values. The caller may hold any lock except Host.mutex.
func (h *Host) learnIncarnations(incarnations ...*pb.RaftIncarnation) {
	for _, learned := range incarnations {
		if NodeID(learned.GetNodeId()) != h.config.NodeID {
			h.incarnations.storeIfLater(learned)
		} else if h.incarnations.own.IsFencedBy(incarnation(learned.Value)) {
			h.stopAsFenced(learned)
		}
	}
}

// stopAsFenced stores the evidence of a later copy, and then stops the host. Safety does not depend on
// it: the other voters refuse this copy.
func (h *Host) stopAsFenced(later *pb.RaftIncarnation) {
	if fault.IsInjected(fault.SkipFencing) || h.isFenced.Swap(true) {
		return
	}
	h.incarnations.storeIfLater(later)
	h.startGoroutine(func() {
		if h.waitUntilDurable(h.appendRecords()) != nil {
			return
		}
		err := h.CheckForDuplicate(h.context, later.Address)
		if err == nil {
			err = ErrFenced
		}
		h.reportFatalError(err)
	})
}

// CheckForDuplicate returns ErrDuplicate if a later copy of this node answers at address. It waits while
// that copy has unproven replicas, since this one may hold entries that it lacks.
func (h *Host) CheckForDuplicate(ctx context.Context, address string) error {
	for {
		other, err := h.probeNode(ctx, h.config.NodeID, address)
		if err != nil || incarnation(other.Incarnation) <= h.incarnations.own {
			return nil
		}
		if !other.IsUnproven {
			return fmt.Errorf("%w at %s", ErrDuplicate, address)
		}
		ctxtime.TrySleep(ctx, h.timing.ConvertToDuration(h.timing.RetryTicks))
	}
}

// A probe on a new connection takes probeRoundTripCount round trips, with the handshakes of TCP, TLS and the cluster.
const probeRoundTripCount = 4

// probeNode exchanges incarnations with the copy of a node that runs at address.
func (h *Host) probeNode(ctx context.Context, nodeID NodeID, address string) (*pb.RaftProbeResponse, error) {
	connection, err := h.config.Dial(nodeID, address)
	if err != nil {
		return nil, err
	}
	// On a slow link, every probe would otherwise fail, and leaders would yield to each other in turn.
	electionTimeout := h.timing.ConvertToDuration(h.timing.ElectionTicks)
	ctx, cancel := context.WithTimeout(ctx, electionTimeout+probeRoundTripCount*min(h.roundTrips.getMeter(nodeID).getEstimate(), electionTimeout))
	defer cancel()
	return pb.NewRaftClient(connection).Probe(ctx, h.newEnvelope(nodeID))
}

func (h *Host) newEnvelope(recipient NodeID) *pb.RaftEnvelope {
	return &pb.RaftEnvelope{
		Sender: h.describeIncarnation(), RecipientNodeId: uint64(recipient), RecipientIncarnation: h.incarnations.getLatest(recipient),
	}
}

// openEnvelope checks that a request is for this node, and learns the incarnations of both ends.
func (h *Host) openEnvelope(envelope *pb.RaftEnvelope) error {
	if recipient := NodeID(envelope.GetRecipientNodeId()); recipient != h.config.NodeID {
		return fmt.Errorf("the request is for node %d, but this is node %d", recipient, h.config.NodeID)
	}
	h.learnIncarnations(envelope.Sender, envelope.RecipientIncarnation)
	return nil
}

// acceptEnvelope is openEnvelope for a request that a fenced sender must not make.
func (h *Host) acceptEnvelope(envelope *pb.RaftEnvelope) error {
	err := h.openEnvelope(envelope)
	if err == nil {
		err = h.refuseIfFenced(envelope.Sender)
	}
	if err == nil {
		h.messenger.recordAddress(NodeID(envelope.Sender.GetNodeId()), envelope.Sender.GetAddress())
	}
	return err
}

// refuseIfFenced also tells a fenced sender, at its own address, since a link has no responses.
func (h *Host) refuseIfFenced(sender *pb.RaftIncarnation) error {
	if !h.incarnations.isFenced(sender) {
		return nil
	}
	_, _ = h.probeNode(h.context, NodeID(sender.NodeId), sender.Address) // The sender's next request repeats a failed probe.
	return fmt.Errorf("incarnation %x of node %d at %s is fenced by a later one", sender.Value, sender.NodeId, sender.Address)
}
