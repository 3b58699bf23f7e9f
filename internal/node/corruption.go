package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/statefile"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica"
	"github.com/genswitch/genswitch/internal/node/replica/store/kv"
)

const (
	// successorTimeout is the time that the groups get to elect leaders without a member that has closed.
	successorTimeout = 4 * time.Second
	// A member whose last maxShortRunCount runs each ended within minUsefulRunDuration can take part in no election.
	minUsefulRunDuration = time.Second
	maxShortRunCount     = 5
	// tableVerificationInterval separates two passes over the store's tables.
	tableVerificationInterval = 20 * time.Second
)

// corruptionHistory describes the runs of one identity in this process.
type corruptionHistory struct {
	// nodeID is unknownNodeID until the identity has served.
	nodeID clustermap.NodeID
	// hasServed means that the last run has opened its data.
	hasServed                     bool
	readErrorCount, shortRunCount int
}

func (h *corruptionHistory) recordRun(nodeID clustermap.NodeID, duration time.Duration) {
	if h.nodeID, h.hasServed, h.shortRunCount = nodeID, true, h.shortRunCount+1; duration >= minUsefulRunDuration {
		h.shortRunCount = 0
	}
}

// recordFailure reports whether the damage is confirmed, and whether it also keeps the member from running.
// Wrong bytes stay wrong, but a read error can end, on all nodes at once if they share their storage.
func (h *corruptionHistory) recordFailure(cause error) (isConfirmed, isUnusable bool) {
	hasServed := h.hasServed
	if h.hasServed = false; isReadError(cause) {
		h.readErrorCount, h.shortRunCount = h.readErrorCount+1, 0
		return h.readErrorCount > 1, false
	}
	return true, !errors.Is(cause, kv.ErrTableRepaired) && (!hasServed || h.shortRunCount >= maxShortRunCount)
}

func isCorruption(err error) bool {
	return errors.Is(err, changelog.ErrCorrupt) || errors.Is(err, statefile.ErrCorrupt) || replica.IsCorruption(err) ||
		errors.Is(err, replica.ErrTextUnreadable)
}

// isReadError reports whether an error that isCorruption accepts can be transient.
func isReadError(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, replica.ErrTextUnreadable)
}

// handleCorruption discards the data unless it may be intact, or a group needs its intact part. The member must
// be closed: two nodes that decide at once then cannot count on each other.
func (p *process) handleCorruption(ctx context.Context, cause error) error {
	isConfirmed, isUnusable := p.corruptions.recordFailure(cause)
	if current := p.watcher.GetMap(); isConfirmed && current != nil && current.Encoded.ReplicaCount == 1 && !errors.Is(cause, kv.ErrTableRepaired) {
		return fmt.Errorf("the cluster has no other replica to rebuild from: %w", cause)
	}
	if isUnusable || isConfirmed && p.waitUntilUnneeded(ctx) {
		return p.discardIdentity(cause)
	}
	p.Logger.Error("reopening the data directory", "cause", cause, "is_needed_for_majority", isConfirmed)
	return nil
}

// waitUntilUnneeded reports whether, within successorTimeout, every group of the closed member has a majority without it.
func (p *process) waitUntilUnneeded(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, successorTimeout)
	defer cancel()
	for ; ctx.Err() == nil; ctxtime.TrySleep(ctx, followInterval) {
		current, err := p.watcher.WaitForMap(ctx, 0)
		if err != nil {
			return false
		}
		if !isNeededForMajority(p.corruptions.nodeID, current.GetGroups(), current.DescribeNodes(ctx, p.pool)) {
			return true
		}
	}
	return false
}

// keepTablesVerified finds damage while the other replicas are still a majority. It returns the damage once no group
// needs the member, which might not open again, or nil when ctx ends.
func (m *member) keepTablesVerified(ctx context.Context) error {
	for ctxtime.TrySleep(ctx, tableVerificationInterval) {
		err := m.replicas.VerifyTables(ctx)
		if err == nil || ctx.Err() != nil {
			continue
		}
		if current := m.watcher.GetMap(); isCorruption(err) && !isNeededForMajority(m.id, current.GetGroups(), current.DescribeNodes(ctx, m.pool)) {
			return err
		}
		m.Logger.Error("continuing with a table that fails its verification", "error", err)
	}
	return nil
}

func isNeededForMajority(id clustermap.NodeID, groups []*clustermap.Partition, descriptions clustermap.Descriptions) bool {
	return slices.ContainsFunc(groups, func(group *clustermap.Partition) bool {
		return mayBeVoter(id, group, descriptions) && !hasLeaderWithMajority(group, descriptions, id)
	})
}

func mayBeVoter(id clustermap.NodeID, group *clustermap.Partition, descriptions clustermap.Descriptions) bool {
	isDescribed := false
	for _, groups := range descriptions {
		voters := groups[group.ID].GetVoters()
		if isDescribed = isDescribed || len(voters) > 0; slices.Contains(voters, uint64(id)) {
			return true
		}
	}
	return !isDescribed || id == unknownNodeID || group.HasReplica(id)
}

// hasLeaderWithMajority does not rely on the leader's word, which is outdated for an election timeout after a failure.
// The nodes in uncounted may lead, but are not part of the majority.
func hasLeaderWithMajority(group *clustermap.Partition, descriptions clustermap.Descriptions, uncounted ...clustermap.NodeID) bool {
	for id, groups := range descriptions {
		leader := groups[group.ID]
		isFollowedByMajority := func(voters []uint64) bool {
			followers := map[uint64]bool{}
			for _, voter := range voters {
				if info := descriptions[clustermap.NodeID(voter)][group.ID]; info.GetLeaderNodeId() == uint64(id) && !info.Unproven && slices.Contains(info.Voters, voter) {
					followers[voter] = true
				}
			}
			for _, nodeID := range uncounted {
				delete(followers, uint64(nodeID))
			}
			return len(voters) == 0 || len(followers) > len(voters)/2
		}
		if leader.GetLeaderNodeId() == uint64(id) && isFollowedByMajority(leader.Voters) &&
			isFollowedByMajority(leader.IncomingVoters) && isFollowedByMajority(leader.OutgoingVoters) {
			return true
		}
	}
	return false
}
