package client

import (
	"context"
	"net/http"

	"github.com/genswitch/genswitch/api"
)

// UpgradeStatus is documented in package api.
type UpgradeStatus = api.UpgradeStatus

// GetUpgradeStatus returns the cluster version, and the versions that the nodes and routers support.
func (c *Client) GetUpgradeStatus(ctx context.Context) (*UpgradeStatus, error) {
	return callJSON[UpgradeStatus](ctx, c, http.MethodGet, "/v1/upgrade", nil)
}

// FinalizeUpgrade raises the cluster version to version, after which no release without it can run. It fails with
// CodeUpgradeBlocked while a node or router lacks it. See also UpgradeStatus.PendingPartitions.
func (c *Client) FinalizeUpgrade(ctx context.Context, version uint32) (*UpgradeStatus, error) {
	return callJSON[UpgradeStatus](ctx, c, http.MethodPost, "/v1/upgrade/finalize", api.FinalizeUpgradeRequest{Version: version})
}
