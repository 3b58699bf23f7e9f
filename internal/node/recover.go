package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/changelog/recovery"
	"github.com/genswitch/genswitch/internal/node/control/restore"
)

const (
	recoveryCallTimeout = 30 * time.Second
	recoveryRoundDelay  = 100 * time.Millisecond
)

// RecoverConfig names the nodes that will never return with their data.
type RecoverConfig struct {
	Join          []string
	LostAddresses []string
	Credentials   *transport.Credentials
	// PreferredAddress, if set, is the node whose history continues in each group that has two, and a replica on it.
	PreferredAddress string
	// OnPlanned, if not nil, gets the report before anything changes, and again before a replica is deleted that it did not name.
	// Its error ends the recovery.
	OnPlanned func(*RecoveryReport) error
}

// recoveryRun is one run of the command. It plans each round anew from what the nodes report, and they store all its
// progress, so another run continues an interrupted one.
type recoveryRun struct {
	pool *transport.Pool
	// number is greater than every counter of the cluster, and than those of earlier recoveries from the same disks.
	number        uint64
	lostIDs       []uint64
	preferredNode changelog.NodeID
	// hasUnreportedDeletion means that report.Discarded has grown since the last call of OnPlanned.
	hasUnreportedDeletion bool
	// inspectionStart is the time of the first call of planClosingRestores.
	inspectionStart time.Time
	plan            *recoveryPlan
	report          RecoveryReport
}

// PreviewRecovery returns the report that RecoverCluster would start with, and changes nothing.
func PreviewRecovery(ctx context.Context, config RecoverConfig) (*RecoveryReport, error) {
	r := &recoveryRun{pool: transport.NewPool(config.Credentials)}
	defer r.pool.Close()
	if err := r.planFirstRound(ctx, config); err != nil {
		return nil, err
	}
	return &r.report, nil
}

// RecoverCluster makes the cluster continue without nodes whose data is gone for good, even where
// they were the majority. That can lose acknowledged writes, so nothing does it automatically.
//
// Every member must either answer or be listed as lost. It succeeds once every partition serves its range.
// A retry is safe. The report is non-nil, even with an error, once any node may have acted.
func RecoverCluster(ctx context.Context, config RecoverConfig) (*RecoveryReport, error) {
	r := &recoveryRun{pool: transport.NewPool(config.Credentials)}
	defer r.pool.Close()
	publishReport := func() error {
		if r.hasUnreportedDeletion = false; config.OnPlanned == nil {
			return nil
		}
		return config.OnPlanned(&r.report)
	}
	err := r.planFirstRound(ctx, config)
	if err == nil {
		err = publishReport()
	}
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	err = ctxtime.RetryUntilSuccess(ctx, recoveryRoundDelay, func() error {
		if err := r.planNextRound(ctx); err != nil {
			return err
		}
		if r.hasUnreportedDeletion {
			if err := publishReport(); err != nil {
				cancel()
				return err
			}
		}
		return r.runRound(ctx)
	})
	if err != nil {
		err = fmt.Errorf("the recovery is unfinished, and must be repeated: %w", err)
	}
	return &r.report, err
}

func (r *recoveryRun) planFirstRound(ctx context.Context, config RecoverConfig) error {
	if err := r.pool.BindFromCredentials(); err != nil {
		return &RefusalError{err}
	}
	config.Join = expandJoinList(ctx, r.pool, r.pool.LookupHost, config.Join, 1)
	survey, err := surveyReachableNodes(ctx, r.pool, config.Join, config.LostAddresses, nil)
	if err == nil && survey.getAnnouncementWait() > 0 {
		ctxtime.TrySleep(ctx, survey.getAnnouncementWait())
		survey, err = surveyReachableNodes(ctx, r.pool, config.Join, config.LostAddresses, nil)
	}
	if err != nil {
		return err
	}
	lostNodes, err := survey.findLostNodes(config.LostAddresses)
	if err != nil {
		return err
	}
	for _, node := range lostNodes {
		r.lostIDs, r.report.RemovedAddresses = append(r.lostIDs, uint64(node.ID)), append(r.report.RemovedAddresses, node.Address)
	}
	for _, node := range survey.clusterMap.Encoded.ReplacedNodes {
		if survey.nodes[clustermap.NodeID(node.Id)] == nil {
			r.lostIDs, r.report.ReplacedAddresses = append(r.lostIDs, node.Id), append(r.report.ReplacedAddresses, node.Address)
		}
	}
	if r.preferredNode, err = survey.findPreferredNode(config.PreferredAddress); err != nil {
		return err
	}
	r.number = survey.chooseRecoveryNumber(time.Now())
	return r.planRound(ctx, survey)
}

func (r *recoveryRun) planNextRound(ctx context.Context) error {
	survey, err := surveyReachableNodes(ctx, r.pool, r.plan.listAddresses(), nil, r.lostIDs)
	if err != nil {
		return err
	}
	return r.planRound(ctx, survey)
}

func (r *recoveryRun) planRound(ctx context.Context, survey *recoverySurvey) error {
	for _, node := range survey.clusterMap.Nodes {
		if survey.nodes[node.ID] == nil && !slices.Contains(r.lostIDs, uint64(node.ID)) {
			return newRefusalError("node %s does not answer with its data and is not listed as lost: start it or list it", node.Address)
		}
	}
	if err := survey.selectHistories(recovery.Planner{PreferredNode: r.preferredNode}); err != nil {
		return err
	}
	plan, err := planRecovery(survey, r.number)
	if err != nil {
		return err
	}
	r.plan, r.hasUnreportedDeletion = plan, r.report.addDiscardedHistories(survey) || r.hasUnreportedDeletion
	r.report.addGroupsAtRisk(ctx, r.pool, plan)
	return nil
}

// runRound takes the steps that are possible now, and returns nil if they finished the recovery.
func (r *recoveryRun) runRound(ctx context.Context) error {
	if err := r.stopConflictingGroups(ctx); err != nil {
		return err
	}
	if err := r.updateDetachedReplicas(ctx); err != nil {
		return err
	}
	if err := r.forceMemberships(ctx); err != nil {
		return err
	}
	if control := r.plan.groups[0]; control.isRecreated {
		address := r.plan.nodes[clustermap.NodeID(control.Voters[0])].Address
		request := &pb.RecoverNodeRequest{RecoveryNumber: r.number, ControlMap: r.plan.clusterMap.Encoded}
		return cmp.Or(r.sendNodeRequests(ctx, map[string]*pb.RecoverNodeRequest{address: request}), control.checkLeader())
	}
	for _, group := range r.plan.groups {
		if group.isRecreated || group.ID == clustermap.ControlGroupID {
			if err := group.checkLeader(); err != nil {
				return err
			}
		}
	}
	if request := r.plan.buildRemoval(r.lostIDs, r.number); request != nil {
		var err error
		if request.ClosingRestores, err = r.planClosingRestores(ctx); err != nil {
			return fmt.Errorf("inspect the memberships of split organizations: %w", err)
		}
		if _, err := callLeader(ctx, r, r.plan.groups[0], pb.NewControlClient, pb.ControlClient.RemoveNodes, request); err != nil {
			return fmt.Errorf("remove the lost nodes from the cluster map: %w", err)
		}
		return errors.New("the partitions do not have the new cluster map yet")
	}
	// A split takes the end of a range, so each partition gets its own source only in this order.
	for _, group := range slices.Backward(r.plan.groups) {
		if group.hasDetachedSource {
			return r.repeatSplit(ctx, group, newSplitRequest(group.Source.GroupId, r.plan.getState(group.Source), group))
		}
	}
	var pending []error
	for _, group := range r.plan.groups {
		pending = append(pending, r.restoreRange(ctx, group))
	}
	if err := cmp.Or(pending...); err != nil {
		return err
	}
	finished, err := callLeader(ctx, r, r.plan.groups[0], pb.NewControlClient, pb.ControlClient.FinishRecovery, &pb.FinishRecoveryRequest{RecoveryNumber: r.number})
	if closure := restore.CheckRecoveredScopes(finished); closure != nil {
		r.report.Warning = apierror.Convert(closure).Detail
	}
	return err
}

// updateDetachedReplicas returns nil if exactly the planned replicas are detached. Until then, a new leader could overwrite one.
func (r *recoveryRun) updateDetachedReplicas(ctx context.Context) error {
	isSource := map[*pb.RaftReplicaReport]bool{}
	for _, group := range r.plan.groups {
		isSource[group.Source] = group.hasDetachedSource
	}
	requests := map[string]*pb.RecoverNodeRequest{}
	for _, node := range r.plan.nodes {
		request := &pb.RecoverNodeRequest{RecoveryNumber: r.number}
		for _, report := range node.Replicas {
			if (isSource[report] || r.plan.isDiscarded(report)) && !report.IsDetached {
				request.DetachedGroupIds, requests[node.Address] = append(request.DetachedGroupIds, report.GroupId), request
			} else if !isSource[report] && report.IsDetached {
				request.DeletedGroupIds, requests[node.Address] = append(request.DeletedGroupIds, report.GroupId), request
			}
		}
	}
	if len(requests) == 0 {
		return nil
	}
	return cmp.Or(r.sendNodeRequests(ctx, requests), errors.New("a replica from before a split or of a discarded history has yet to be detached or deleted"))
}

func (r *recoveryRun) forceMemberships(ctx context.Context) error {
	requests := map[string]*pb.RecoverNodeRequest{}
	for _, group := range r.plan.groups {
		if group.isRecreated {
			continue
		}
		if group.HasObsoleteLeader {
			return fmt.Errorf("group %d still has a leader, although its majority is listed as lost", group.ID)
		}
		for _, nodeID := range group.Recipients {
			address := r.plan.nodes[clustermap.NodeID(nodeID)].Address
			if requests[address] == nil {
				requests[address] = &pb.RecoverNodeRequest{RecoveryNumber: r.number, Memberships: map[uint32]*pb.RaftMembership{}}
			}
			requests[address].Memberships[uint32(group.ID)] = group.Membership
		}
	}
	return r.sendNodeRequests(ctx, requests)
}

func (r *recoveryRun) sendNodeRequests(ctx context.Context, requests map[string]*pb.RecoverNodeRequest) error {
	_, err := callEachAddress(slices.Collect(maps.Keys(requests)), func(address string) (*pb.RecoverNodeResponse, error) {
		return transport.Call(ctx, r.pool, transport.Target{Address: address}, recoveryCallTimeout, pb.NewNodeClient,
			func(ctx context.Context, client pb.NodeClient) (*pb.RecoverNodeResponse, error) {
				return client.RecoverNode(ctx, requests[address])
			})
	})
	return err
}

// restoreRange returns nil if group has a leader and the map's range. Otherwise it repeats one of the splits that it lost.
func (r *recoveryRun) restoreRange(ctx context.Context, group *groupPlan) error {
	if err := group.checkLeader(); err != nil {
		return err
	}
	request := r.plan.planSplit(group)
	if request == nil && !group.isRecreated {
		return nil
	}
	return r.repeatSplit(ctx, group, request)
}

// repeatSplit sends request, unless it is nil, and returns why group is unfinished.
func (r *recoveryRun) repeatSplit(ctx context.Context, group *groupPlan, request *pb.SplitPartitionRequest) error {
	if request != nil {
		if _, err := callLeader(ctx, r, group, pb.NewDataClient, pb.DataClient.SplitPartition, request); err != nil {
			return fmt.Errorf("repeat a split of partition %d: %w", group.ID, err)
		}
	}
	return fmt.Errorf("partition %d does not have its range yet", group.ID)
}

// callLeader uses the address at which the leader answered, which the map may lack.
func callLeader[Client, Request, Reply any](ctx context.Context, r *recoveryRun, group *groupPlan, newClient func(grpc.ClientConnInterface) Client,
	method func(Client, context.Context, Request, ...grpc.CallOption) (Reply, error), request Request,
) (Reply, error) {
	return transport.Call(ctx, r.pool, r.plan.nodes[clustermap.NodeID(group.Leader)].Target, recoveryCallTimeout, newClient,
		func(ctx context.Context, client Client) (Reply, error) { return method(client, ctx, request) })
}
