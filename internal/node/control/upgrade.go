package control

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/version"
)

// GetUpgradeStatus compares the cluster version with those that the running processes support.
func (s *Service) GetUpgradeStatus(ctx context.Context, _ *pb.GetUpgradeStatusRequest) (*pb.UpgradeStatus, error) {
	return runOnLeader(ctx, s, func(ctx context.Context, c *controller) (*pb.UpgradeStatus, error) {
		current, err := c.readMap(ctx)
		if err != nil {
			return nil, err
		}
		return c.describeUpgrade(current, c.surveyVersions(ctx)), nil
	})
}

// FinalizeUpgrade commits request.Version if every member and every connected router supports it. Versions only rise, so a
// repeated attempt changes nothing. A process that was downgraded since the survey is refused by the handshake.
func (s *Service) FinalizeUpgrade(ctx context.Context, request *pb.FinalizeUpgradeRequest) (*pb.UpgradeStatus, error) {
	return runOnLeader(ctx, s, func(ctx context.Context, c *controller) (*pb.UpgradeStatus, error) {
		answers, target := c.surveyVersions(ctx), version.Version(request.Version)
		updated, err := c.updateMap(ctx, func(next *pb.ClusterMap) error {
			if target <= version.GetVersion(next.Configuration) {
				return nil
			}
			if blockers := answers.listBlockers(next, target); len(blockers) > 0 {
				return apierror.New(apierror.UpgradeBlocked, "cluster version %d cannot be finalized: %s", target, strings.Join(blockers, "; "))
			}
			next.Configuration.ClusterVersion = request.Version
			return nil
		})
		if err != nil {
			return nil, err
		}
		if delivered, err := c.waitForDelivery(ctx, updated.Configuration.Revision, routeDeliveryTimeout); err == nil {
			updated = delivered
		}
		return c.describeUpgrade(updated, answers), ctx.Err()
	})
}

// versionSurvey holds the answers of the reachable members.
type versionSurvey map[clustermap.NodeID]*pb.DescribeVersionsResponse

func (c *controller) surveyVersions(ctx context.Context) versionSurvey {
	return c.Watcher.GetMap().SurveyVersions(ctx, c.Pool)
}

func (c *controller) describeUpgrade(m *pb.ClusterMap, answers versionSurvey) *pb.UpgradeStatus {
	committed := version.GetVersion(m.Configuration)
	status := &pb.UpgradeStatus{Version: uint32(committed), LatestVersion: uint32(committed), Clients: answers.listClients()}
	for _, node := range m.Nodes {
		supported := answers[clustermap.NodeID(node.Id)].GetSupported()
		status.Nodes = append(status.Nodes, &pb.NodeVersions{Address: node.Address, Supported: supported})
		status.LatestVersion = max(status.LatestVersion, supported.GetMax())
	}
	if status.LatestVersion > status.Version {
		status.Blockers = answers.listBlockers(m, version.Version(status.LatestVersion))
	}
	if version.GetVersion(m.DeliveredConfiguration) < committed {
		status.PendingPartitions = c.getPendingPartitions(m, m.Configuration.Revision)
	}
	return status
}

// listClients returns the distinct clients of all nodes, in order.
func (s versionSurvey) listClients() (clients []*pb.ClientVersion) {
	for _, answer := range s {
		clients = append(clients, answer.Clients...)
	}
	slices.SortFunc(clients, func(a, b *pb.ClientVersion) int {
		return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.MaxVersion, b.MaxVersion))
	})
	return slices.CompactFunc(clients, (*pb.ClientVersion).EqualVT)
}

// listBlockers describes each member of m and each client that is not known to support target.
func (s versionSurvey) listBlockers(m *pb.ClusterMap, target version.Version) (blockers []string) {
	for _, node := range m.Nodes {
		if answer := s[clustermap.NodeID(node.Id)]; answer == nil {
			blockers = append(blockers, fmt.Sprintf("node %s does not answer (start or drain it)", node.Address))
		} else if supported := version.DecodeRange(answer.Supported); !supported.Contains(target) {
			blockers = append(blockers, fmt.Sprintf("node %s supports only %s", node.Address, supported))
		}
	}
	for _, client := range s.listClients() {
		if version.Version(client.MaxVersion) < target {
			blockers = append(blockers, fmt.Sprintf("a router on %s supports at most %d", client.Host, client.MaxVersion))
		}
	}
	return blockers
}

// adoptClusterVersion raises the map's version to that of a partition. A recovery can continue from a map that precedes a finalization.
func (c *controller) adoptClusterVersion(ctx context.Context, m *clustermap.Map, response *pb.AppendResponse) error {
	if response.ClusterVersion <= m.Configuration.ClusterVersion {
		return nil
	}
	_, err := c.updateMap(ctx, func(next *pb.ClusterMap) error {
		next.Configuration.ClusterVersion = max(next.Configuration.ClusterVersion, response.ClusterVersion)
		return nil
	})
	return err
}
