package replica

import (
	"context"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// GetRevision implements pb.DataServer. It takes no admission slot: a refusal would let a router's
// lease on the token registry expire under load.
func (s *readService) GetRevision(ctx context.Context, request *pb.GetRevisionRequest) (*pb.GetRevisionResponse, error) {
	return serveRead(ctx, s.host, request.PartitionId, func(_ *replica, current *state) (*pb.GetRevisionResponse, error) {
		return &pb.GetRevisionResponse{
			ConfigurationRevision: current.configuration.GetRevision(), RecoveryNumber: current.configuration.GetRecoveryNumber(),
			RecentRevocations: current.configuration.GetRecentRevocations(), Origin: current.configuration.GetOrigin(),
		}, nil
	})
}
