package generation

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	claimTimeout = 500 * time.Millisecond
	// A sender that is silent for copyTimeout has failed. It sends a chunk every keepaliveInterval.
	copyTimeout       = 3 * time.Second
	keepaliveInterval = 250 * time.Millisecond
	// After maxCopyFailures, a replica builds the unit without asking.
	maxCopyFailures = 2
)

// NodeID identifies a node.
type NodeID uint64

// Peers is a partition's replicas, as one of them sees them.
type Peers interface {
	// GetNodes returns this node, the partition's leader or 0, and the nodes of all voters.
	GetNodes() (self, leader NodeID, voters []NodeID)
	// DialNode does not block. isBulk selects a connection that carries only segment data.
	DialNode(node NodeID, isBulk bool) (pb.SegmentsClient, error)
}

// claimUnit asks the leader who builds a unit. Without an answer, this replica does.
func (s *bulkScan) claimUnit(claimed *unit) (source NodeID, isRemote bool) {
	g := s.generation
	self, leader, _ := g.peers.GetNodes()
	if !claimed.isShared || leader == 0 || claimed.failureCount >= maxCopyFailures {
		return self, false
	}
	request := &pb.ClaimUnitRequest{
		PartitionId: uint32(g.partition), GenerationId: g.GetSettings().Id, Unit: claimed.id.encode(),
		NodeId: uint64(self), FailedNodeId: uint64(claimed.failedNode),
	}
	if leader != self {
		ctx, cancel := context.WithTimeout(g.context, claimTimeout)
		defer cancel()
		if client, err := g.peers.DialNode(leader, false); err == nil {
			if response, err := client.ClaimUnit(ctx, request); err == nil {
				// The answer is kept, in case this replica becomes the leader.
				s.mutex.Lock()
				s.builders[claimed.id] = NodeID(response.BuilderNodeId)
				s.mutex.Unlock()
			}
		}
	}
	source = NodeID(g.ClaimUnit(request).BuilderNodeId)
	return source, source != self
}

// copyUnit copies a unit from its builder, or queues it again.
func (s *bulkScan) copyUnit(copied *unit, source NodeID) {
	g := s.generation
	err := g.copySegments(source, &pb.CopySegmentsRequest{Unit: copied.id.encode()})
	if err == nil || g.context.Err() != nil {
		s.finishUnit(copied, nil)
		return
	}
	g.indexer.Logger.Debug("cannot copy a unit", "directory", g.directory, "node", source, "error", err)
	copied.failedNode = source
	copied.failureCount++
	s.setState(copied, unitQueued)
	g.indexer.scheduler.addUnits(s, copied)
}

// copyOrgs copies the organizations that this replica mostly lacks from one that serves them.
func (s *bulkScan) copyOrgs(ctx context.Context, units []*unit) {
	g := s.generation
	self, leader, voters := g.peers.GetNodes()
	// A restarted node opens its replicas before it has joined their groups.
	for deadline := time.Now().Add(copyTimeout); leader == 0 && ctx.Err() == nil && time.Now().Before(deadline); self, leader, voters = g.peers.GetNodes() {
		time.Sleep(keepaliveInterval / 10)
	}
	// Followers go first, since the leader has more to do.
	for _, source := range append(slices.DeleteFunc(voters, func(node NodeID) bool { return node == leader }), leader) {
		if source == self || source == 0 {
			continue
		}
		orgs := findMissingOrgs(units)
		if len(orgs) == 0 || ctx.Err() != nil {
			return
		}
		if err := g.copySegments(source, &pb.CopySegmentsRequest{Orgs: orgs}); err != nil {
			g.indexer.Logger.Info("cannot copy segments", "directory", g.directory, "node", source, "error", err)
		}
	}
}

// findMissingOrgs returns the organizations for which copying everything costs less than indexing the rest.
func findMissingOrgs(units []*unit) (orgs []string) {
	const indexingToCopyCostRatio = 5
	missingBytes := map[*tracker]int64{}
	for _, planned := range units {
		for _, part := range planned.parts {
			missingBytes[part.tracker] += part.countMissingBytes()
		}
	}
	for t, count := range missingBytes {
		if count*indexingToCopyCostRatio > t.org.GetView().Size.TextBytes {
			orgs = append(orgs, t.org.Name)
		}
	}
	return orgs
}

// copySegments attaches the files that source sends for request.
func (g *Generation) copySegments(source NodeID, request *pb.CopySegmentsRequest) error {
	return g.requestFiles(g.context, source, request, g.receiveFile)
}

// requestFiles calls receiveFile for each file that source sends for request.
func (g *Generation) requestFiles(ctx context.Context, source NodeID, request *pb.CopySegmentsRequest, receiveFile func(copyFile func(io.Writer) error) error) error {
	client, err := g.peers.DialNode(source, true)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request.PartitionId, request.GenerationId = uint32(g.partition), g.GetSettings().Id
	watchdog := time.AfterFunc(copyTimeout, cancel)
	defer watchdog.Stop()
	stream, err := client.CopySegments(ctx, request)
	if err != nil {
		return err
	}
	reused := &pb.SegmentChunk{}
	receiveChunk := func() (*pb.SegmentChunk, error) {
		watchdog.Reset(copyTimeout)
		defer watchdog.Stop()
		reused.Data, reused.EndsFile = reused.Data[:0], false
		return reused, stream.RecvMsg(reused)
	}
	for {
		chunk, err := receiveChunk()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil && len(chunk.Data) > 0 {
			err = receiveFile(func(output io.Writer) (err error) {
				for ; err == nil && !chunk.EndsFile; chunk, err = receiveChunk() {
					if _, err := output.Write(chunk.Data); err != nil {
						return err
					}
				}
				return err
			})
		}
		if err != nil {
			return err
		}
	}
}

func (g *Generation) receiveFile(copyFile func(io.Writer) error) error {
	if g.indexer.isDiskFull.Load() {
		return errors.New("the disk is too full for a build")
	}
	file, err := g.newPendingFile()
	if err != nil {
		return err
	}
	err = file.writeData(func(output vfs.File) error { return copyFile(output) })
	if err == nil {
		_, err = g.attachPendingFile(file)
	}
	if err != nil {
		file.discard()
	}
	return err
}
