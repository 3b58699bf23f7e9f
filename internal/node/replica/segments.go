package replica

import (
	"context"

	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/generation"
)

// GetNodes implements generation.Peers.
func (r *replica) GetNodes() (self, leader generation.NodeID, voters []generation.NodeID) {
	if group := r.service.config.GetGroup(changelog.GroupID(r.id)); group != nil {
		status := group.GetStatus()
		leader = generation.NodeID(status.Leader)
		for _, voter := range status.Voters {
			voters = append(voters, generation.NodeID(voter))
		}
	}
	return generation.NodeID(r.service.config.NodeID), leader, voters
}

// DialNode implements generation.Peers.
func (r *replica) DialNode(node generation.NodeID, isBulk bool) (pb.SegmentsClient, error) {
	traffic := transport.InteractiveTraffic
	if isBulk {
		traffic = transport.SegmentTraffic
	}
	connection, err := r.service.config.DialNode(changelog.NodeID(node), traffic)
	return pb.NewSegmentsClient(connection), err
}

// serveGeneration runs handle on a generation of a local replica, without a read barrier.
func serveGeneration[Response any](s *Service, partition uint32, id uint64, handle func(*generation.Generation) (*Response, error)) (*Response, error) {
	return serveRequest(s, partition, func(r *replica, _ *changelog.Group) (*Response, error) {
		// The lock waits for a record that is creating the generation.
		r.applyMutex.RLock()
		current, err := r.getState()
		r.applyMutex.RUnlock()
		if err != nil {
			return nil, err
		}
		if g := current.generations[generation.ID(id)]; g != nil {
			return handle(g)
		}
		return nil, apierror.New(apierror.ReplicaNotReady, "partition %d has no generation %d on this node", partition, id)
	})
}

// ClaimUnit implements pb.SegmentsServer.
func (s *Service) ClaimUnit(_ context.Context, request *pb.ClaimUnitRequest) (*pb.ClaimUnitResponse, error) {
	return serveGeneration(s, request.PartitionId, request.GenerationId, func(g *generation.Generation) (*pb.ClaimUnitResponse, error) {
		return g.ClaimUnit(request), nil
	})
}

// CopySegments implements pb.SegmentsServer.
func (s *Service) CopySegments(request *pb.CopySegmentsRequest, stream grpc.ServerStreamingServer[pb.SegmentChunk]) error {
	_, err := serveGeneration(s, request.PartitionId, request.GenerationId, func(g *generation.Generation) (*struct{}, error) {
		return nil, g.SendSegments(stream.Context(), request, stream.Send)
	})
	return err
}
