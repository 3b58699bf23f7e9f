package replica

import (
	"context"

	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/node/changelog"
)

// checkAcknowledged refuses the request of ctx if r lacks a write that its router has acknowledged. Two old disks can form such a majority.
func checkAcknowledged(ctx context.Context, r *replica, group *changelog.Group, hasPassedBarrier bool) error {
	return changelog.CheckAcknowledgedEntry(group, findAcknowledged(ctx, r), r.state.Load().getRecoveryNumber(), hasPassedBarrier)
}

func findAcknowledged(ctx context.Context, r *replica) *pb.AcknowledgedEntry {
	if fault.IsInjected(fault.IgnoreAcknowledged) {
		return nil
	}
	return transport.FindAcknowledged(ctx, uint32(r.id))
}

// getRecoveryNumber returns that of the configuration, or 0 if s is nil.
func (s *state) getRecoveryNumber() uint64 {
	if s == nil {
		return 0
	}
	return s.configuration.GetRecoveryNumber()
}
