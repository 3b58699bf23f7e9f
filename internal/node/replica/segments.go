package replica

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/generation"
)

// GetNodes implements generation.Peers.
func (r *replica) GetNodes() (self, leader generation.NodeID, voters []generation.NodeID) {
	if group := r.registry.config.GetGroup(changelog.GroupID(r.id)); group != nil {
		status := group.GetStatus()
		leader = generation.NodeID(status.Leader)
		for _, voter := range status.Voters {
			voters = append(voters, generation.NodeID(voter))
		}
	}
	return generation.NodeID(r.registry.config.NodeID), leader, voters
}

// DialNode implements generation.Peers.
func (r *replica) DialNode(node generation.NodeID) (pb.SegmentsClient, error) {
	connection, err := r.registry.config.DialNode(changelog.NodeID(node), transport.InteractiveTraffic)
	return pb.NewSegmentsClient(connection), err
}

// SegmentProtocol names the download service that SendSegments answers.
const SegmentProtocol = "segments"

// Download implements generation.Peers.
func (r *replica) Download(ctx context.Context, node generation.NodeID, request *pb.CopySegmentsRequest, readTimeout time.Duration,
	consume func(io.Reader) error,
) error {
	address, found := r.registry.config.ResolveAddress(changelog.NodeID(node))
	if !found {
		return fmt.Errorf("node %d is not in the cluster map", node)
	}
	return r.registry.config.Pool.Download(ctx, transport.Target{Address: address, NodeID: uint64(node)}, SegmentProtocol, request, readTimeout, consume)
}

// serveGeneration runs handle on a generation of a local replica, without a read barrier.
func serveGeneration[Response any](s *host, partition uint32, id uint64, uuid []byte, handle func(*generation.Index) (*Response, error)) (*Response, error) {
	return serveRequest(s, partition, func(r *replica, _ *changelog.Group) (*Response, error) {
		// The lock waits for a record that is creating the generation.
		r.applyMutex.RLock()
		current, err := r.getState()
		r.applyMutex.RUnlock()
		if err != nil {
			return nil, err
		}
		if g := current.indexes[generation.Key{ID: generation.ID(id), UUID: string(uuid)}]; g != nil {
			return handle(g)
		}
		return nil, apierror.New(apierror.ReplicaNotReady, "partition %d has no generation %d on this node", partition, id)
	})
}

// segmentService implements pb.SegmentsServer, and sends segment files to other replicas.
type segmentService struct{ *host }

// ClaimUnit implements pb.SegmentsServer.
func (s *segmentService) ClaimUnit(_ context.Context, request *pb.ClaimUnitRequest) (*pb.ClaimUnitResponse, error) {
	return serveGeneration(s.host, request.PartitionId, request.GenerationId, request.GenerationUuid, func(g *generation.Index) (*pb.ClaimUnitResponse, error) {
		return g.GetScan().ClaimUnit(request), nil
	})
}

// ListUnits implements pb.SegmentsServer.
func (s *segmentService) ListUnits(_ context.Context, request *pb.ListUnitsRequest) (*pb.ListUnitsResponse, error) {
	return serveGeneration(s.host, request.PartitionId, request.GenerationId, request.GenerationUuid, func(g *generation.Index) (*pb.ListUnitsResponse, error) {
		return g.GetScan().ListUnits(), nil
	})
}

// GetUnsyncedIndexBytes is generation.Indexer.GetUnsyncedBytes.
func (s *segmentService) GetUnsyncedIndexBytes() int64 { return s.indexer.GetUnsyncedBytes() }

// EstimateBuild implements pb.SegmentsServer.
func (s *segmentService) EstimateBuild(ctx context.Context, request *pb.EstimateBuildRequest) (*pb.NodeEstimate, error) {
	if !s.addStoreUser() {
		return nil, apierror.New(apierror.ReplicaNotReady, "the node is stopping")
	}
	defer s.storeUsers.Done()
	var catalogs []*catalog.Catalog
	replicaCount := 1
	for _, r := range s.getReplicas() {
		if current := r.state.Load(); current != nil {
			_, _, voters := r.GetNodes()
			catalogs, replicaCount = append(catalogs, current.catalog), max(replicaCount, len(voters))
		}
	}
	return s.indexer.EstimateBuild(ctx, request, catalogs, replicaCount)
}

// SendSegments is the transport.DownloadHandler of SegmentProtocol.
func (s *segmentService) SendSegments(ctx context.Context, encoded []byte, response io.Writer) error {
	request := &pb.CopySegmentsRequest{}
	if err := request.UnmarshalVT(encoded); err != nil {
		return err
	}
	_, err := serveGeneration(s.host, request.PartitionId, request.GenerationId, request.GenerationUuid, func(g *generation.Index) (*struct{}, error) {
		return nil, g.SendSegments(ctx, request, response)
	})
	return err
}
