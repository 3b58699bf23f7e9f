package router

import (
	"cmp"
	"context"
	"slices"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/keyspace"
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
	case isAdministrative(operation) || operation.Kind == kindSetAttributes:
		return nil, newInvalidError("write.op is %s, expected put, delete, set_acl, add_member or remove_member", r.Write.Op)
	case r.Write.Repair != nil || r.Write.ACLRepair != nil:
		return nil, newInvalidError("write.repair and write.acl_repair are not allowed: the cluster counts the repairs")
	case r.Write.ACL != nil:
		return nil, newInvalidError("write.acl is not allowed: a repair writes one register")
	case r.Write.Version >= r.StuckVersion:
		return nil, newInvalidError("write.version is %d, expected less than stuck_version %d", r.Write.Version, r.StuckVersion)
	}
	operation.Version, operation.StuckVersion = int64(r.Write.Version), int64(r.StuckVersion)
	return operation, nil
}

// getFeedTimestamp returns 0 for a write of the source system: a line without a position, or with one that is not from a feed.
func (l *lineJSON) getFeedTimestamp() uint64 {
	if l.Position != nil {
		if position, err := keyspace.ParsePosition(*l.Position); err == nil {
			return uint64(position.Timestamp)
		}
	}
	return 0
}

// setReplayFields copies the fields that order a change of a feed among the repairs of its register.
func (l *lineJSON) setReplayFields(operation *pb.Operation) error {
	operation.FeedTimestamp = l.getFeedTimestamp()
	switch {
	case l.Repair != nil && operation.Kind == kindEraseOrg:
		return newInvalidError("unknown field \"repair\" for op %s", l.Op)
	case l.Repair != nil && isReset(operation.Kind) && l.Repair.Count != operation.Version:
		return newInvalidError("repair.count is %d, expected the version of the reset, %d", l.Repair.Count, operation.Version)
	case l.ACLRepair != nil && l.ACL == nil:
		return newInvalidError("acl_repair requires acl")
	}
	var err, aclErr error
	operation.Repair, err = buildRepair("repair", l.Repair)
	operation.AclRepair, aclErr = buildRepair("acl_repair", l.ACLRepair)
	return cmp.Or(err, aclErr)
}

func buildRepair(field string, repair *api.Repair) (*pb.Repair, error) {
	if repair == nil {
		return nil, nil
	}
	if repair.Count < 1 || repair.MaxVersion < 0 {
		return nil, newInvalidError("%s has count %d and max_version %d, expected at least 1 and 0", field, repair.Count, repair.MaxVersion)
	}
	return &pb.Repair{Count: repair.Count, MaxVersion: repair.MaxVersion}, nil
}

func formatRepair(repair *pb.Repair) *api.Repair {
	if repair == nil {
		return nil
	}
	return &api.Repair{Count: repair.Count, MaxVersion: repair.MaxVersion}
}

func isReset(kind pb.OperationKind) bool {
	return kind == kindResetContent || kind == kindResetACL || kind == kindResetMember
}

// isAdministrative reports whether a line replays an administrator's action.
func isAdministrative(operation *pb.Operation) bool {
	return !slices.Contains(writeRoleKinds, operation.Kind) || operation.Repair != nil || operation.AclRepair != nil
}

// isResetItem marks the lines that no line of the same register may pass, and that may pass none.
func isResetItem(item *bulkItem) bool { return isReset(item.operation.GetKind()) }
