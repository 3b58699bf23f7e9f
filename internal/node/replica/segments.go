package replica

import (
	"context"
	"fmt"
	"io"
	"slices"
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

// ListNonReplicas implements generation.Peers.
func (r *replica) ListNonReplicas() (nodes []generation.NodeID) {
	config := &r.registry.config
	clusterMap, group := config.GetMap(), config.GetGroup(changelog.GroupID(r.id))
	if clusterMap == nil || group == nil {
		return nil
	}
	status := group.GetStatus()
	for _, node := range clusterMap.Encoded.Nodes {
		id := changelog.NodeID(node.Id)
		if !node.IsDraining && node.DownMilliseconds == 0 && id != config.NodeID && !slices.Contains(status.Voters, id) && !slices.Contains(status.Learners, id) {
			nodes = append(nodes, generation.NodeID(id))
		}
	}
	return nodes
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
	return r.registry.config.downloadFromNode(ctx, changelog.NodeID(node), SegmentProtocol, request, readTimeout, consume)
}

func (c *Config) downloadFromNode(ctx context.Context, node changelog.NodeID, protocol string, request transport.Message, readTimeout time.Duration,
	consume func(io.Reader) error,
) error {
	address, found := c.ResolveAddress(node)
	if !found {
		return fmt.Errorf("node %d is not in the cluster map", node)
	}
	return c.Pool.Download(ctx, transport.Target{Address: address, NodeID: uint64(node)}, protocol, request, readTimeout, consume)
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

// ReserveWorker implements pb.SegmentsServer.
func (s *segmentService) ReserveWorker(_ context.Context, request *pb.ReserveWorkerRequest) (*pb.ReserveWorkerResponse, error) {
	download := func(ctx context.Context, node generation.NodeID, request *pb.CopySegmentsRequest, readTimeout time.Duration, consume func(io.Reader) error) error {
		return s.config.downloadFromNode(ctx, changelog.NodeID(node), SegmentProtocol, request, readTimeout, consume)
	}
	return &pb.ReserveWorkerResponse{IsReserved: s.indexer.ReserveWorker(request, download)}, nil
}

// GetUnsyncedIndexBytes is generation.Indexer.GetUnsyncedBytes.
func (s *segmentService) GetUnsyncedIndexBytes() int64 { return s.indexer.GetUnsyncedBytes() }

// GetPageReserveBytes is generation.Indexer.GetPageReserveBytes.
func (s *segmentService) GetPageReserveBytes() int64 { return s.indexer.GetPageReserveBytes() }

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
	if isReserved, err := s.indexer.SendRemoteUnit(ctx, request, response); isReserved {
		return err
	}
	_, err := serveGeneration(s.host, request.PartitionId, request.GenerationId, request.GenerationUuid, func(g *generation.Index) (*struct{}, error) {
		return nil, g.SendSegments(ctx, request, response)
	})
	return err
}
