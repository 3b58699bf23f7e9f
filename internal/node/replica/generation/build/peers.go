package build

import (
	"context"
	"io"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	// ClaimTimeout bounds a small call to another replica.
	ClaimTimeout = 500 * time.Millisecond
	// CopyTimeout is the silence after which a sender has failed.
	CopyTimeout = 10 * time.Second
	// A restarted node opens its replicas before it has joined their groups, and waits this long for a leader.
	leaderTimeout = 3 * time.Second
)

// NodeID identifies a node.
type NodeID uint64

// Peers is a partition's replicas, as one of them sees them.
type Peers interface {
	// GetNodes returns this node, the partition's leader or 0, and the nodes of all voters.
	GetNodes() (self, leader NodeID, voters []NodeID)
	// ListNonReplicas returns the nodes that are in service and have no replica of the partition.
	ListNonReplicas() []NodeID
	// DialNode does not block.
	DialNode(node NodeID) (pb.SegmentsClient, error)
	// Download passes to consume what SendSegments writes on node. A read fails after readTimeout.
	Download(ctx context.Context, node NodeID, request *pb.CopySegmentsRequest, readTimeout time.Duration,
		consume func(io.Reader) error) error
}

// findBuilder asks the leader who builds a unit, and claims it for claimant unless that is 0. Without an answer, this replica decides.
func (s *Scan) findBuilder(claimed *unit, claimant, failedNode NodeID) NodeID {
	self, leader, _ := s.Peers.GetNodes()
	if !claimed.isShared {
		return claimant
	}
	request := &pb.ClaimUnitRequest{
		PartitionId: uint32(s.Partition), GenerationId: s.GenerationID, GenerationUuid: s.GenerationUUID, Unit: claimed.id.encode(),
		NodeId: uint64(claimant), FailedNodeId: uint64(failedNode),
	}
	if leader != self && leader != 0 {
		if response, err := callPeer(s, leader, request, pb.SegmentsClient.ClaimUnit); err == nil {
			// The answer is kept, in case this replica becomes the leader.
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.builders[claimed.id] = NodeID(response.BuilderNodeId)
			return NodeID(response.BuilderNodeId)
		}
	}
	return s.decideClaim(request)
}

func callPeer[Request, Response any](s *Scan, node NodeID, request *Request,
	method func(pb.SegmentsClient, context.Context, *Request, ...grpc.CallOption) (*Response, error),
) (*Response, error) {
	client, err := s.Peers.DialNode(node)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(s.Context, ClaimTimeout)
	defer cancel()
	return method(client, ctx, request)
}

// ListPeers returns the other voters. The leader is last, since it has more to do.
func (s *Scan) ListPeers(ctx context.Context) []NodeID {
	self, leader, voters := s.Peers.GetNodes()
	for start := time.Now(); leader == 0 && time.Since(start) < leaderTimeout && ctxtime.TrySleep(ctx, leaderTimeout/100); {
		self, leader, voters = s.Peers.GetNodes()
	}
	voters = append(slices.DeleteFunc(voters, func(node NodeID) bool { return node == leader }), leader)
	return slices.DeleteFunc(voters, func(node NodeID) bool { return node == self || node == 0 })
}

// listPeerUnits returns the units that another replica still offers, if any.
func (s *Scan) listPeerUnits(ctx context.Context) (ids []UnitID) {
	request := &pb.ListUnitsRequest{PartitionId: uint32(s.Partition), GenerationId: s.GenerationID, GenerationUuid: s.GenerationUUID}
	for _, peer := range s.ListPeers(ctx) {
		if response, err := callPeer(s, peer, request, pb.SegmentsClient.ListUnits); err == nil && len(response.Units) > 0 {
			for _, encoded := range response.Units {
				ids = append(ids, decodeUnitID(encoded))
			}
			break
		}
	}
	return ids
}

// DownloadSegments completes request, and passes the response of source to consume.
func (s *Scan) DownloadSegments(ctx context.Context, source NodeID, request *pb.CopySegmentsRequest,
	consume func(io.Reader) error,
) error {
	self, _, _ := s.Peers.GetNodes()
	request.PartitionId, request.GenerationId, request.NodeId = uint32(s.Partition), s.GenerationID, uint64(self)
	request.GenerationUuid = s.GenerationUUID
	return s.Peers.Download(ctx, source, request, CopyTimeout, consume)
}
