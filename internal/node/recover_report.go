package node

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

// RecoveryReport says what a recovery gave up, together with the unfinished runs before it.
type RecoveryReport struct {
	// RemovedAddresses belong to the identities that are now retired.
	RemovedAddresses []string
	// ReplacedAddresses are the nodes whose earlier identity is now retired too. Its disk may only be unmounted.
	ReplacedAddresses []string
	// AtRisk lists the groups that may have lost acknowledged records.
	AtRisk []GroupAtRisk
	// Discarded lists the replicas that are deleted because their group continues with another history.
	Discarded []DiscardedHistory
	// Warning names the scopes that the finished recovery leaves closed, or is empty. String omits it.
	Warning string
}

// GroupAtRisk is a group whose surviving, proven replicas were no majority, or whose proofs are unreliable.
type GroupAtRisk struct {
	ID keyspace.PartitionID
	// Range is zero for the control group.
	Range keyspace.Range
	// MayHaveOldDisks means that the group has a proven majority, but so has a control group whose disks are known to be old.
	MayHaveOldDisks bool
	// IsRecreated means that no replica survived, and that the keys return to a state from before the partition was
	// split off, or the control group to the newest map. In both cases, the next three fields are 0.
	IsRecreated             bool
	ProvenCount, VoterCount int
	// CommitIndex is the last log index that a reachable node knew to be committed.
	CommitIndex uint64
	// KeptAddresses is set if a redacted replica makes the recovery delete all replicas but those on these nodes.
	KeptAddresses []string
	// Orgs are the organizations that the reachable nodes have in Range.
	Orgs []string
}

// addGroupsAtRisk keeps the entries of earlier rounds, in which more of the loss was visible.
func (r *RecoveryReport) addGroupsAtRisk(ctx context.Context, pool *transport.Pool, plan *recoveryPlan) {
	isListed := map[keyspace.Range]bool{}
	for _, group := range r.AtRisk {
		isListed[group.Range] = true
	}
	for _, group := range plan.groups {
		if isListed[group.Range] || !plan.isAtRisk(group) && !plan.hasLostMaps() && !plan.hasConflict() {
			continue
		}
		risk := GroupAtRisk{ID: group.ID, Range: group.Range, MayHaveOldDisks: !plan.isAtRisk(group), IsRecreated: group.isRecreated || plan.hasNewID(group)}
		if loss := group.Membership.Recovery; !risk.IsRecreated && !risk.MayHaveOldDisks {
			risk.ProvenCount, risk.VoterCount, risk.CommitIndex = int(loss.ProvenCount), int(loss.VoterCount), loss.CommitIndex
			risk.IsRecreated = loss.VoterCount == 0
		}
		for _, nodeID := range group.Voters {
			if group.HasRedactedReplica {
				risk.KeptAddresses = append(risk.KeptAddresses, plan.nodes[clustermap.NodeID(nodeID)].Address)
			}
		}
		if group.ID != clustermap.ControlGroupID {
			risk.Orgs = plan.fetchOrgNames(ctx, pool, group)
		}
		r.AtRisk = append(r.AtRisk, risk)
	}
}

func (p *recoveryPlan) fetchOrgNames(ctx context.Context, pool *transport.Pool, group *groupPlan) (names []string) {
	for _, nodeID := range group.Voters {
		// A reachable node that is loading a snapshot lists nothing, which must not prevent the recovery.
		request := &pb.DescribeNodeRequest{OrgPartitionIds: []uint32{group.Source.GroupId}}
		response, _ := clustermap.DescribeNode(ctx, pool, p.nodes[clustermap.NodeID(nodeID)].Target, request)
		names = append(names, response.GetOrgs()...)
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return !keyspace.GetOrgRange(name).Overlaps(group.Range) })
}

func (g GroupAtRisk) String() string {
	subject := fmt.Sprintf("Partition %d (keys %s)", g.ID, g.Range)
	survivingCopy := "a copy from before its split"
	changes := "edits, deletes, revocations, repairs and erasures"
	scope := "Organizations: " + strings.Join(append(slices.Clone(g.Orgs), "any in these keys that no survivor can list"), ", ")
	if g.ID == clustermap.ControlGroupID {
		subject, scope = "The control group", "This concerns all organizations"
		survivingCopy = "a copy of the cluster map"
		changes = "token revocations, new tokens, generations, cutovers and rollbacks"
	}
	if len(g.KeptAddresses) > 0 {
		scope += ".\n  A survivor has erased data ahead of its log, so only the replicas on " + strings.Join(g.KeptAddresses, ", ") + " continue, until the others are rebuilt"
	}
	if g.MayHaveOldDisks {
		return fmt.Sprintf("%s: disks in this cluster were restored from old copies.\n  Acknowledged %s after those copies may be undone.\n  %s.", subject, changes, scope)
	}
	if g.IsRecreated {
		return fmt.Sprintf("%s: only %s survived.\n  Acknowledged %s after that copy may be undone.\n  %s.", subject, survivingCopy, changes, scope)
	}
	return fmt.Sprintf("%s: %d of %d voters survived with a proven disk.\n  Acknowledged %s after log index %d may be undone.\n  %s.",
		subject, g.ProvenCount, g.VoterCount, changes, g.CommitIndex, scope)
}

func (r *RecoveryReport) String() string {
	lines := []string{"Nodes that the recovery removes: " + strings.Join(r.RemovedAddresses, ", ")}
	if len(r.RemovedAddresses) == 0 {
		lines[0] += "none that were still members"
	}
	if len(r.ReplacedAddresses) > 0 {
		lines = append(lines, "It also gives up the earlier disks of "+strings.Join(r.ReplacedAddresses, ", ")+". If one still exists, start its node with it instead.")
	}
	if len(r.AtRisk) == 0 {
		return strings.Join(append(lines, "Every group has a proven majority: this recovery undoes no acknowledged write."), "\n")
	}
	for _, group := range r.AtRisk {
		lines = append(lines, group.String())
	}
	for _, history := range r.Discarded {
		lines = append(lines, history.String())
	}
	if len(r.Discarded) > 0 {
		lines = append(lines, "To continue with another history, name one of its nodes in --keep-history. To save a deleted one, first copy the data directories of its stopped nodes.")
	}
	advice := "After the recovery, repeat recent token revocations, erasures, permission changes and edits, and check the route."
	return strings.Join(append(lines, advice), "\n")
}
