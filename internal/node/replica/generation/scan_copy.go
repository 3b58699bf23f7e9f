package generation

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http/httputil"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/load/pressure"
)

const (
	indexingToCopyCostRatio = 5
	claimTimeout            = 500 * time.Millisecond
	// A sender that is silent for copyTimeout has failed.
	copyTimeout = 10 * time.Second
	// A restarted node opens its replicas before it has joined their groups, and waits this long for a leader.
	leaderTimeout = 3 * time.Second
	// fileBufferBytes is the size of the writes of a copy. Aligned, large ones let the kernel use large pages.
	fileBufferBytes = 512 << 10
)

// NodeID identifies a node.
type NodeID uint64

// Peers is a partition's replicas, as one of them sees them.
type Peers interface {
	// GetNodes returns this node, the partition's leader or 0, and the nodes of all voters.
	GetNodes() (self, leader NodeID, voters []NodeID)
	// DialNode does not block.
	DialNode(node NodeID) (pb.SegmentsClient, error)
	// Download passes to consume what SendSegments writes on node. A read fails after readTimeout.
	Download(ctx context.Context, node NodeID, request *pb.CopySegmentsRequest, readTimeout time.Duration,
		consume func(io.Reader) error) error
}

// findBuilder asks the leader who builds a unit, and claims it for claimant unless that is 0. Without an answer, this replica decides.
func (s *bulkScan) findBuilder(claimed *unit, claimant, failedNode NodeID) NodeID {
	ix := s.owner
	self, leader, _ := ix.peers.GetNodes()
	if !claimed.isShared {
		return claimant
	}
	request := &pb.ClaimUnitRequest{
		PartitionId: uint32(ix.partition), GenerationId: ix.GetSettings().Id, GenerationUuid: ix.GetSettings().Uuid, Unit: claimed.id.encode(),
		NodeId: uint64(claimant), FailedNodeId: uint64(failedNode),
	}
	if leader != self && leader != 0 {
		if response, err := callPeer(ix, leader, request, pb.SegmentsClient.ClaimUnit); err == nil {
			// The answer is kept, in case this replica becomes the leader.
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.builders[claimed.id] = NodeID(response.BuilderNodeId)
			return NodeID(response.BuilderNodeId)
		}
	}
	return s.decideClaim(request)
}

func callPeer[Request, Response any](ix *Index, node NodeID, request *Request,
	method func(pb.SegmentsClient, context.Context, *Request, ...grpc.CallOption) (*Response, error),
) (*Response, error) {
	client, err := ix.peers.DialNode(node)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ix.context, claimTimeout)
	defer cancel()
	return method(client, ctx, request)
}

// listPeers returns the other voters. The leader is last, since it has more to do.
func (ix *Index) listPeers(ctx context.Context) []NodeID {
	self, leader, voters := ix.peers.GetNodes()
	for start := time.Now(); leader == 0 && time.Since(start) < leaderTimeout && ctxtime.TrySleep(ctx, leaderTimeout/100); {
		self, leader, voters = ix.peers.GetNodes()
	}
	voters = append(slices.DeleteFunc(voters, func(node NodeID) bool { return node == leader }), leader)
	return slices.DeleteFunc(voters, func(node NodeID) bool { return node == self || node == 0 })
}

// listPeerUnits returns the units that another replica still offers, if any.
func (ix *Index) listPeerUnits(ctx context.Context) (ids []unitID) {
	request := &pb.ListUnitsRequest{PartitionId: uint32(ix.partition), GenerationId: ix.GetSettings().Id, GenerationUuid: ix.GetSettings().Uuid}
	for _, peer := range ix.listPeers(ctx) {
		if response, err := callPeer(ix, peer, request, pb.SegmentsClient.ListUnits); err == nil && len(response.Units) > 0 {
			for _, encoded := range response.Units {
				ids = append(ids, decodeUnitID(encoded))
			}
			break
		}
	}
	return ids
}

// copyUnit returns the uncommitted copy of the file that source has for a unit. It calls onBuilt once source has that file.
func (ix *Index) copyUnit(ctx context.Context, source NodeID, request *pb.CopySegmentsRequest, onBuilt func()) (file *storedFile, err error) {
	err = ix.downloadSegments(ctx, source, request, func(input io.Reader) (err error) {
		if _, err = io.ReadFull(input, make([]byte, len(unitBuiltSignal))); err != nil {
			return fmt.Errorf("node %d has not built the unit: %w", source, err)
		}
		onBuilt()
		ix.indexer.units.freeCopyCount.Add(-1)
		defer ix.indexer.units.endCopy()
		file, err = ix.files.writeFile(func(output io.Writer) error { return copyFile(output, input) })
		return err
	})
	return file, err
}

// copyOrgs copies the organizations that this replica mostly lacks from one that serves them.
func (s *bulkScan) copyOrgs(ctx context.Context, units []*unit) {
	ix := s.owner
	for _, source := range ix.listPeers(ctx) {
		orgs := findMissingOrgs(units)
		if len(orgs) == 0 || ctx.Err() != nil {
			return
		}
		if err := ix.downloadSegments(ctx, source, &pb.CopySegmentsRequest{Orgs: orgs}, ix.receiveFiles); err != nil {
			ix.indexer.Logger.Info("cannot copy segments", "directory", ix.files.directory, "node", source, "error", err)
		}
	}
}

// findMissingOrgs returns the organizations for which copying everything costs less than indexing the rest.
func findMissingOrgs(units []*unit) (orgs []string) {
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

func (ix *Index) downloadSegments(ctx context.Context, source NodeID, request *pb.CopySegmentsRequest,
	consume func(io.Reader) error,
) error {
	self, _, _ := ix.peers.GetNodes()
	request.PartitionId, request.GenerationId, request.NodeId = uint32(ix.partition), ix.GetSettings().Id, uint64(self)
	request.GenerationUuid = ix.GetSettings().Uuid
	return ix.peers.Download(ctx, source, request, copyTimeout, consume)
}

var fileBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, fileBufferBytes) }}

func copyFile(output io.Writer, input io.Reader) error {
	buffer := fileBuffers.Get().(*bufio.Writer)
	defer fileBuffers.Put(buffer)
	// The wrapper also hides the ReadFrom method of a file, which would bypass the buffer.
	buffer.Reset(pressure.NewYieldingWriter(output))
	_, err := buffer.ReadFrom(input)
	return errors.Join(err, buffer.Flush())
}

func (ix *Index) receiveFiles(response io.Reader) error {
	for input := bufio.NewReader(response); ; {
		if _, err := input.Peek(1); errors.Is(err, io.EOF) {
			return nil
		}
		if err := ix.receiveFile(httputil.NewChunkedReader(input)); err != nil {
			return err
		}
	}
}

func (ix *Index) receiveFile(input io.Reader) error {
	if ix.indexer.isDiskFull.Load() {
		return fmt.Errorf("the disk of %s has no space for builds", ix.files.directory)
	}
	file, err := ix.files.writeFile(func(output io.Writer) error { return copyFile(output, input) })
	if err != nil {
		return err
	}
	return ix.adoptScannedFile(file)
}
