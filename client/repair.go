package client

import (
	"context"
	"encoding/json"
	"net/http"

	"github.com/genswitch/genswitch/api"
)

// EraseOrg deletes everything of org, and makes every later write to it fail with CodeOrgErased.
// After an error the erasure may be partial, and must be repeated.
func (c *Client) EraseOrg(ctx context.Context, org string) (*WriteResult, error) {
	return callJSON[WriteResult](ctx, c, http.MethodDelete, formatOrgPath(org), nil)
}

// RepairRegister applies write, whose version must be below stuckVersion, if its register has stuckVersion, and
// no other write that the repair would undo. Otherwise it fails with CodeVersionConflict. A put must have no ACL.
func (c *Client) RepairRegister(ctx context.Context, stuckVersion int64, write Operation) (*WriteResult, error) {
	return c.RepairVersions(ctx, 0, stuckVersion, write)
}

// RepairVersions is RepairRegister for a register whose writes from minStuckVersion to stuckVersion are all mistaken.
// A minStuckVersion of 0 stands for the single write at stuckVersion.
func (c *Client) RepairVersions(ctx context.Context, minStuckVersion, stuckVersion int64, write Operation) (*WriteResult, error) {
	body := api.RepairRequest{StuckVersion: stuckVersion, MinStuckVersion: minStuckVersion, Write: write}
	return callJSON[WriteResult](ctx, c, http.MethodPost, formatOrgPath(write.Org)+"/repair", body)
}

// RepairWithLine is RepairVersions for a bulk line, which the router validates. The line may omit its org.
func (c *Client) RepairWithLine(ctx context.Context, org string, minStuckVersion, stuckVersion int64, line []byte) (*WriteResult, error) {
	body := struct {
		api.RepairRequest
		Write json.RawMessage `json:"write"`
	}{api.RepairRequest{StuckVersion: stuckVersion, MinStuckVersion: minStuckVersion}, line}
	return callJSON[WriteResult](ctx, c, http.MethodPost, formatOrgPath(org)+"/repair", body)
}
