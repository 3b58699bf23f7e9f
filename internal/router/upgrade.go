package router

import (
	"context"
	"net/http"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func formatUpgradeStatus(status *pb.UpgradeStatus) *api.UpgradeStatus {
	formatted := &api.UpgradeStatus{
		Version: status.GetVersion(), LatestVersion: status.GetLatestVersion(), Blockers: status.GetBlockers(), PendingPartitions: status.GetPendingPartitions(),
	}
	for _, node := range status.GetNodes() {
		formatted.Nodes = append(formatted.Nodes, api.NodeVersions{Address: node.Address, MinVersion: node.Supported.GetMin(), MaxVersion: node.Supported.GetMax()})
	}
	for _, client := range status.GetClients() {
		formatted.Routers = append(formatted.Routers, api.RouterVersion{Host: client.Host, MaxVersion: client.MaxVersion})
	}
	return formatted
}

func (s *server) handleGetUpgradeStatus(ctx context.Context, _ *exchange) (response, error) {
	status, err := callControl(ctx, s, pb.ControlClient.GetUpgradeStatus, &pb.GetUpgradeStatusRequest{})
	return response{body: formatUpgradeStatus(status)}, err
}

// handleFinalizeUpgrade returns 200 only once every partition has committed the version.
func (s *server) handleFinalizeUpgrade(ctx context.Context, x *exchange) (response, error) {
	var body api.FinalizeUpgradeRequest
	if err := decodeOptionalJSON(x.body, &body); err != nil {
		return response{}, err
	}
	if body.Version == 0 {
		return response{}, newInvalidError("version is required: send the latest_version of GET /v1/upgrade")
	}
	x.auditFields = []any{"version", body.Version}
	status, err := callControl(ctx, s, pb.ControlClient.FinalizeUpgrade, &pb.FinalizeUpgradeRequest{Version: body.Version})
	result := response{body: formatUpgradeStatus(status)}
	if len(status.GetPendingPartitions()) > 0 {
		result.status = http.StatusAccepted
	}
	return result, err
}
