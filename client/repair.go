package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"

	"github.com/genswitch/genswitch/api"
)

// EraseOrg deletes everything of org, and makes every later write to it fail with CodeOrgErased.
// After an error the erasure may be partial, and must be repeated.
func (c *Client) EraseOrg(ctx context.Context, org string) (*WriteResult, error) {
	return callJSON[WriteResult](ctx, c, http.MethodDelete, formatOrgPath(org), nil)
}

// GetRegister reads the state of a register linearizably. One that was never written has version 0.
func (c *Client) GetRegister(ctx context.Context, org string, register Register) (*RegisterState, error) {
	parameters := url.Values{}
	for name, value := range map[string]string{"register": register.Kind, "id": register.ID, "group": register.Group, "principal": register.Principal} {
		if value != "" {
			parameters.Set(name, value)
		}
	}
	return callJSON[RegisterState](ctx, c, http.MethodGet, formatOrgPath(org)+"/register?"+parameters.Encode(), nil)
}

// ListRepairs returns up to 1,000 closed or awaiting registers of org.
func (c *Client) ListRepairs(ctx context.Context, org string) (*RepairList, error) {
	return callJSON[RepairList](ctx, c, http.MethodGet, formatOrgPath(org)+"/repairs", nil)
}

// BeginRepair discards the value of a stuck register and closes it. Read the source system's value after it has
// returned, and pass that to CompleteRepair with the RepairToken. A value that was read earlier could undo a revocation.
func (c *Client) BeginRepair(ctx context.Context, org string, repair BeginRepairRequest) (*RegisterState, error) {
	return callJSON[RegisterState](ctx, c, http.MethodPost, formatOrgPath(org)+"/repairs", repair)
}

// CompleteRepair applies write, unless a higher version has arrived since BeginRepair, and opens its register.
// It fails with CodeEpochConflict if another repair has begun since.
func (c *Client) CompleteRepair(ctx context.Context, repairToken string, write Operation) (*WriteResult, error) {
	line, err := encodeLine(&write)
	if err != nil {
		return nil, err
	}
	return c.CompleteRepairWithLine(ctx, write.Org, repairToken, line)
}

// CompleteRepairWithLine is CompleteRepair for a bulk line, which the router validates. The line may omit its org.
func (c *Client) CompleteRepairWithLine(ctx context.Context, org, repairToken string, line []byte) (*WriteResult, error) {
	body := struct {
		api.CompleteRepairRequest
		Write json.RawMessage `json:"write"`
	}{api.CompleteRepairRequest{RepairToken: repairToken}, line}
	return callJSON[WriteResult](ctx, c, http.MethodPost, formatOrgPath(org)+"/repairs/complete", body)
}
