package router

import (
	"cmp"
	"context"

	"github.com/genswitch/genswitch/internal/base/pb"
)

type repairJSON struct {
	StuckVersion version   `json:"stuck_version"`
	Write        *lineJSON `json:"write"`
}

// handleRepair applies a write in spite of its version, if its register is at the stuck version.
func (s *server) handleRepair(ctx context.Context, x *exchange) (response, error) {
	var body repairJSON
	if err := decodeJSON(x.body, &body); err != nil {
		return response{}, err
	}
	operation, err := body.buildOperation(x.org)
	if err != nil {
		return response{}, err
	}
	result, err := s.writeOperation(ctx, pb.WriteClass_WRITE_CLASS_EDIT, operation)
	s.logger.Warn("repair of a register", "token_id", x.claims.Id, "org", x.org, "op", body.Write.Op, "id", operation.Id, "principal", operation.Principal,
		"stuck_version", operation.StuckVersion, "version", operation.Version, "error", err)
	return result, err
}

func (r *repairJSON) buildOperation(org string) (*pb.Operation, error) {
	if err := requireVersion("stuck_version", r.StuckVersion); err != nil {
		return nil, err
	}
	if r.Write == nil {
		return nil, newInvalidError("write is required")
	}
	r.Write.Org = cmp.Or(r.Write.Org, org)
	operation, err := r.Write.buildLineOperation()
	switch {
	case err != nil:
		return nil, err
	case operation.Org != org:
		return nil, newInvalidError("write.org is %q, expected %q", operation.Org, org)
	case isAdministrative(operation.Kind):
		return nil, newInvalidError("write.op is %s, expected put, delete, set_acl, add_member or remove_member", r.Write.Op)
	case r.Write.ACL != nil:
		return nil, newInvalidError("write.acl is not allowed: a repair writes one register")
	case r.Write.Version >= r.StuckVersion:
		return nil, newInvalidError("write.version is %d, expected less than stuck_version %d", r.Write.Version, r.StuckVersion)
	}
	operation.Version, operation.StuckVersion = int64(r.Write.Version), int64(r.StuckVersion)
	return operation, nil
}

func isReset(kind pb.OperationKind) bool {
	return kind == kindResetContent || kind == kindResetACL || kind == kindResetMember
}

// isAdministrative reports whether a line replays an administrator's action.
func isAdministrative(kind pb.OperationKind) bool { return kind == kindEraseOrg || isReset(kind) }

// isResetItem marks the lines that no line of the same register may pass, and that may pass none.
func isResetItem(item *bulkItem) bool { return isReset(item.operation.GetKind()) }
