package client

import (
	"context"
	"net/http"

	"github.com/genswitch/genswitch/api"
)

// EraseOrg deletes everything of org, and makes every later write to it fail with CodeOrgErased.
// After an error the erasure may be partial, and must be repeated.
func (c *Client) EraseOrg(ctx context.Context, org string) (*WriteResult, error) {
	return callJSON[WriteResult](ctx, c, http.MethodDelete, formatOrgPath(org), nil)
}

// RepairRegister applies write, whose version must be below stuckVersion, if its register has
// stuckVersion. Otherwise it fails with CodeVersionConflict. A put must have no ACL.
func (c *Client) RepairRegister(ctx context.Context, stuckVersion int64, write Operation) (*WriteResult, error) {
	body := api.RepairRequest{StuckVersion: stuckVersion, Write: write}
	return callJSON[WriteResult](ctx, c, http.MethodPost, formatOrgPath(write.Org)+"/repair", body)
}
