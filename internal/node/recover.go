package node

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

const recoverNodeTimeout = 30 * time.Second

// RecoverConfig names the nodes that will never return with their data.
type RecoverConfig struct {
	Join          []string
	LostAddresses []string
	Credentials   *transport.Credentials
}

// RecoveryReport says what a recovery gave up.
type RecoveryReport struct {
	// RemovedAddresses belong to the identities that are now retired.
	RemovedAddresses []string
	// AtRisk lists the groups that may have lost acknowledged records.
	AtRisk []GroupAtRisk
}

// GroupAtRisk is a group whose surviving, proven replicas were no majority.
type GroupAtRisk struct {
	ID keyspace.PartitionID
	// Range is zero for the control group.
	Range                   keyspace.Range
	ProvenCount, VoterCount int
	// CommitIndex is the last log index that a survivor knew to be committed.
	CommitIndex uint64
	// Orgs are the organizations that this survivor has in the partition.
	Orgs            []string
	survivorAddress string
}

func (r *RecoveryReport) String() string {
	lines := []string{"Nodes that the recovery removes: " + strings.Join(r.RemovedAddresses, ", ")}
	if len(r.RemovedAddresses) == 0 {
		lines[0] += "none that were still members"
	}
	for _, group := range r.AtRisk {
		subject := fmt.Sprintf("Partition %d (keys %s)", group.ID, group.Range)
		changes := "edits, deletes, revocations, repairs and erasures"
		scope := "Organizations: " + strings.Join(append(slices.Clone(group.Orgs), "any in these keys that no survivor can list"), ", ")
		if group.ID == clustermap.ControlGroupID {
			subject, scope = "The control group", "This concerns all organizations"
			changes = "token revocations, new tokens, generations, cutovers and rollbacks"
		}
		lines = append(lines, fmt.Sprintf("%s: %d of %d voters survived with a proven disk.", subject, group.ProvenCount, group.VoterCount),
			fmt.Sprintf("  Acknowledged %s after log index %d may be undone.", changes, group.CommitIndex), "  "+scope+".")
	}
	if len(r.AtRisk) == 0 {
		return lines[0] + "\nEvery group kept a proven majority: no acknowledged write is lost."
	}
	advice := "After the recovery, repeat recent token revocations, erasures, permission changes and edits, and check the route."
	return strings.Join(append(lines, advice), "\n")
}

// PreviewRecovery returns the report that RecoverCluster would, and changes nothing.
func PreviewRecovery(ctx context.Context, config RecoverConfig) (*RecoveryReport, error) {
	pool := transport.NewPool(config.Credentials)
	defer pool.Close()
	plan, err := planRecovery(ctx, pool, config)
	if err != nil {
		return nil, err
	}
	return plan.report, nil
}

type recoveryPlan struct {
	clusterMap *clustermap.Map
	lostIDs    []uint64
	survivors  []string
	report     *RecoveryReport
}

func planRecovery(ctx context.Context, pool *transport.Pool, config RecoverConfig) (*recoveryPlan, error) {
	current, err := fetchClusterMap(ctx, pool, config.Join)
	if err != nil {
		return nil, err
	}
	descriptions := current.DescribeNodes(ctx, pool)
	lostIDs := current.ListFormerNodes()
	report := &RecoveryReport{}
	var survivors []string
	for _, node := range current.Nodes {
		isListed, isAnswering := slices.Contains(config.LostAddresses, node.Address), descriptions[node.ID] != nil
		switch {
		case isListed && isAnswering && isVoterEverywhere(current, node.ID, descriptions):
			return nil, fmt.Errorf("node %s is listed as lost, but it answers and has its data", node.Address)
		case isAnswering:
			// If it is listed, it is an empty disk that has replaced the lost identity in the map.
			survivors = append(survivors, node.Address)
		case isListed:
			lostIDs, report.RemovedAddresses = append(lostIDs, uint64(node.ID)), append(report.RemovedAddresses, node.Address)
		default:
			return nil, fmt.Errorf("node %s does not answer with its data and is not listed as lost: start it or list it", node.Address)
		}
	}
	if report.AtRisk, err = findGroupsAtRisk(current, descriptions); err != nil {
		return nil, err
	}
	for i, group := range report.AtRisk {
		if group.ID != clustermap.ControlGroupID {
			// A survivor that is loading a snapshot lists nothing, which must not prevent the recovery.
			request := &pb.DescribeNodeRequest{OrgPartitionIds: []uint32{uint32(group.ID)}}
			response, _ := clustermap.DescribeNode(ctx, pool, transport.Target{Address: group.survivorAddress}, request)
			report.AtRisk[i].Orgs = slices.Sorted(slices.Values(response.GetOrgs()))
		}
	}
	return &recoveryPlan{current, lostIDs, survivors, report}, nil
}

// RecoverCluster makes the cluster continue without nodes whose data is gone for good, even where
// they were the majority. That can lose acknowledged writes, so nothing does it automatically.
//
// Every member must either answer or be listed as lost. A retry is safe. The report is non-nil,
// even with an error, once any node may have acted.
func RecoverCluster(ctx context.Context, config RecoverConfig) (*RecoveryReport, error) {
	pool := transport.NewPool(config.Credentials)
	defer pool.Close()
	plan, err := planRecovery(ctx, pool, config)
	if err != nil {
		return nil, err
	}
	current, lostIDs, report := plan.clusterMap, plan.lostIDs, plan.report
	_, err = callEachAddress(plan.survivors, func(address string) (any, error) {
		// A node refuses for as long as it remembers a lost leader: an election timeout.
		return nil, ctxtime.RetryUntilSuccess(ctx, commandRetryDelay, func() error {
			_, err := transport.Call(ctx, pool, transport.Target{Address: address}, recoverNodeTimeout, pb.NewNodeClient,
				func(ctx context.Context, client pb.NodeClient) (*pb.RecoverNodeResponse, error) {
					return client.RecoverNode(ctx, &pb.RecoverNodeRequest{LostNodeIds: lostIDs})
				})
			return err
		})
	})
	if err != nil {
		return report, fmt.Errorf("recover the groups: %w", err)
	}
	dispatcher := dispatch.New(pool, func() *clustermap.Map { return current })
	defer dispatcher.Close()
	err = ctxtime.RetryUntilSuccess(ctx, commandRetryDelay, func() error {
		_, err := dispatch.CallControl(ctx, dispatcher, func(ctx context.Context, client pb.ControlClient) (*pb.ClusterMap, error) {
			return client.RemoveNodes(ctx, &pb.RemoveNodesRequest{NodeIds: lostIDs, NewestMap: current.Encoded})
		})
		return err
	})
	if err != nil {
		return report, fmt.Errorf("remove the lost nodes from the cluster map: %w", err)
	}
	return report, nil
}

// fetchClusterMap returns the newest map on the seeds and on the members that they name.
func fetchClusterMap(ctx context.Context, pool *transport.Pool, seeds []string) (*clustermap.Map, error) {
	newest, err := fetchNewestMap(ctx, pool, seeds)
	if newest == nil && err != nil {
		return nil, fmt.Errorf("fetch the cluster map: %w: %w", ErrNoAnswer, err)
	}
	if newest == nil {
		return nil, fmt.Errorf("none of the nodes %v knows a cluster", seeds)
	}
	if err := pool.BindCluster(newest.ClusterId); err != nil {
		return nil, err
	}
	// The lost nodes are expected to fail.
	if other, _ := fetchNewestMap(ctx, pool, getAddresses(newest)); other.GetVersion() > newest.Version {
		newest = other
	}
	return clustermap.Decode(newest)
}

func isVoterEverywhere(current *clustermap.Map, id clustermap.NodeID, descriptions clustermap.Descriptions) bool {
	return !slices.ContainsFunc(current.GetGroups(), func(group *clustermap.Partition) bool {
		return group.HasReplica(id) && !slices.Contains(descriptions[id][group.ID].GetVoters(), uint64(id))
	})
}

// findGroupsAtRisk judges each group by the membership on its most advanced survivor. It fails if
// a group has no survivor, which no command can repair.
func findGroupsAtRisk(current *clustermap.Map, descriptions clustermap.Descriptions) ([]GroupAtRisk, error) {
	var atRisk []GroupAtRisk
	for _, group := range current.GetGroups() {
		var newest *pb.GroupInfo
		var survivor clustermap.NodeID
		for id, groups := range descriptions {
			if info := groups[group.ID]; len(info.GetVoters()) > 0 && (newest == nil || info.CommitIndex > newest.CommitIndex) {
				newest, survivor = info, id
			}
		}
		if newest == nil {
			return nil, fmt.Errorf("no replica of group %d survives: restore the data directory of one of its nodes", group.ID)
		}
		risk := GroupAtRisk{ID: group.ID, Range: group.Range, VoterCount: len(newest.Voters), CommitIndex: newest.CommitIndex}
		risk.survivorAddress = current.GetNodeName(survivor)
		for _, voter := range newest.Voters {
			if info := descriptions[clustermap.NodeID(voter)][group.ID]; info != nil && !info.Unproven {
				risk.ProvenCount++
			}
		}
		if 2*risk.ProvenCount <= risk.VoterCount {
			atRisk = append(atRisk, risk)
		}
	}
	return atRisk, nil
}
