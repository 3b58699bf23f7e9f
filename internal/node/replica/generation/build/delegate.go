package build

import (
	"bufio"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/generation/builder"
)

// A partition's replicas may all be busy with searches, while other nodes have finished. A node that is behind therefore delegates
// units: it claims them for a node that is ahead, and sends it the texts. All replicas then copy the file from there, as from
// any builder, and replace it like any that is lost or slow. journal/remote-workers.md has the measurements.

const (
	// A node builds for one whose remaining time exceeds remoteTimeFactor times its own, by minRemoteGainSeconds.
	remoteTimeFactor     = 1.15
	minRemoteGainSeconds = 1
	textBufferBytes      = 256 << 10
)

// candidateCursor visits the other nodes in turn, and stays with one for as long as it accepts units.
type candidateCursor struct {
	offset atomic.Uint64
	// mutex is held during a request, and guards resumeTime.
	mutex      sync.Mutex
	resumeTime time.Time
}

// delegateUnit returns the builder of an unclaimed unit, or 0 if no other node has accepted it.
func (a *unitAttempts) delegateUnit() NodeID {
	units := a.Capacity
	remainingSeconds := units.progress.estimateRemainingSeconds(0.5)
	if !a.unit.isShared || remainingSeconds < minRemoteGainSeconds || units.hasSendBacklog() || !units.delegations.TryAcquire(1) {
		return 0
	}
	// The claim can make a replica start the worker at once.
	a.unit.delegatedParts.Store(new(a.unit.parts))
	var source NodeID
	if remote := a.reserveRemoteWorker(remainingSeconds); remote != 0 {
		source = a.findBuilder(a.unit, remote, 0)
		a.unit.isDelegated.Store(source == remote)
	}
	if !a.unit.isDelegated.Load() {
		units.delegations.Release(1)
	}
	return source
}

func (a *unitAttempts) reserveRemoteWorker(remainingSeconds float64) NodeID {
	cursor := &a.Capacity.candidates
	if !cursor.mutex.TryLock() {
		return 0
	}
	defer cursor.mutex.Unlock()
	if time.Now().Before(cursor.resumeTime) {
		return 0
	}
	nodes := a.Peers.ListNonReplicas()
	if len(nodes) == 0 {
		return 0
	}
	node := nodes[(uint64(a.self)+cursor.offset.Load())%uint64(len(nodes))]
	response, err := callPeer(a.Scan, node, &pb.ReserveWorkerRequest{
		Texts: &pb.CopySegmentsRequest{
			PartitionId: uint32(a.Partition), GenerationId: a.GenerationID, GenerationUuid: a.GenerationUUID, Unit: a.unit.id.encode(), RequestsTexts: true,
		},
		NodeId: uint64(a.self), Scheme: a.Target.GetScheme(), UnitBytes: a.unit.bytes,
		RemainingSeconds: remainingSeconds, WorkerCount: uint32(a.Capacity.getWorkerCount()),
	}, pb.SegmentsClient.ReserveWorker)
	if err != nil || !response.IsReserved {
		cursor.offset.Add(1)
		cursor.resumeTime = time.Now().Add(claimPollInterval / 4)
		return 0
	}
	return node
}

// endDelegation follows the last attempt of every unit.
func (a *unitAttempts) endDelegation() {
	if a.unit.delegatedParts.Store(nil); !a.unit.isDelegated.Load() {
		return
	}
	if a.Capacity.delegations.Release(1); len(a.sources) > 1 {
		// The node has failed, or was slow.
		a.Capacity.candidates.offset.Add(1)
	}
}

// sendTexts writes the texts of a unit that this replica has delegated. sent may be nil.
func (s *Scan) sendTexts(sent *unit, output io.Writer) error {
	var parts *[]unitPart
	if sent != nil {
		parts = sent.delegatedParts.Load()
	}
	if parts == nil {
		return fmt.Errorf("partition %d has no such delegated unit on this node", s.Partition)
	}
	hinted, orgs := listTexts(*parts, sent.bytes)
	texts, err := s.Target.LocateTexts(hinted)
	if err != nil {
		return err
	}
	return builder.WriteTexts(bufio.NewWriterSize(output, textBufferBytes), builder.ReadStoredTexts(texts, orgs))
}
