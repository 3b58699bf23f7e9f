package replica

import (
	"context"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/cluster/access"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/node/changelog"
)

// checkToken refuses the request of ctx if an applied record revokes its token. A router's own check relies on its clocks.
func (r *replica) checkToken(ctx context.Context) error {
	check := transport.GetTokenCheck(ctx)
	if check == nil {
		return nil
	}
	current := r.state.Load()
	if current == nil {
		return newNoReplicaError(uint32(r.id))
	}
	return access.CompleteTokenCheck(check, current.configuration)
}

// checkTokenOnLeader is checkToken before a proposal. A leader has applied the revocations that it has acknowledged itself,
// so one read barrier in each term covers all others.
func (r *replica) checkTokenOnLeader(ctx context.Context, group *changelog.Group) error {
	if transport.GetTokenCheck(ctx) == nil {
		return nil
	}
	status := group.GetStatus()
	if !status.IsLeader {
		group.WakeReplicas()
		refusal := apierror.New(apierror.NotLeader, "this node does not lead partition %d", r.id)
		refusal.LeaderNodeID = uint64(status.Leader)
		return refusal
	}
	if r.barrierTerm.Load() != status.Term {
		if err := group.WaitForReadBarrier(ctx); err != nil {
			return err
		}
		r.barrierTerm.Store(status.Term)
	}
	return r.checkToken(ctx)
}
