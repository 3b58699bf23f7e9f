package generation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/load/pacer"
	"github.com/genswitch/genswitch/internal/load/pressure"
)

const (
	claimTimeout = 500 * time.Millisecond
	// A sender that is silent for copyTimeout has failed. It sends a chunk every keepaliveInterval.
	copyTimeout       = 3 * time.Second
	keepaliveInterval = 250 * time.Millisecond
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
func (s *bulkScan) claimUnit(claimed *unit, failedNode NodeID) NodeID {
	g := s.generation
	self, leader, _ := g.peers.GetNodes()
	if !claimed.isShared || leader == 0 {
		return self
	}
	request := &pb.ClaimUnitRequest{
		PartitionId: uint32(g.partition), GenerationId: g.GetSettings().Id, Unit: claimed.id.encode(),
		NodeId: uint64(self), FailedNodeId: uint64(failedNode),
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
	return NodeID(g.ClaimUnit(request).BuilderNodeId)
}

// copyUnit returns the uncommitted copy of the file that source has for a unit.
func (g *Generation) copyUnit(ctx context.Context, source NodeID, id unitID) (*storedFile, error) {
	return g.files.writeFile(func(output io.Writer) error {
		request := &pb.CopySegmentsRequest{Unit: id.encode()}
		return g.requestFiles(ctx, source, request, func(copyFile func(io.Writer) error) error { return copyFile(output) })
	})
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
			g.indexer.Logger.Info("cannot copy segments", "directory", g.files.directory, "node", source, "error", err)
		}
	}
}

// findMissingOrgs returns the organizations for which copying everything costs less than indexing the rest.
func findMissingOrgs(units []*unit) (orgs []string) {
	const indexingToCopyCostRatio = 5
	missingBytes := map[*orgIndex]int64{}
	for _, planned := range units {
		for _, part := range planned.parts {
			missingBytes[part.orgIndex] += part.countMissingBytes()
		}
	}
	for o, count := range missingBytes {
		if count*indexingToCopyCostRatio > o.org.GetView().Size.TextBytes {
			orgs = append(orgs, o.org.Name)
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
		return fmt.Errorf("the disk of %s has no space for builds", g.files.directory)
	}
	file, err := g.files.writeFile(copyFile)
	if err == nil {
		err = g.files.commitFile(file, pressure.Build)
	}
	if err == nil {
		g.attachFile(file, &pacer.Yielder{})
	}
	return err
}
