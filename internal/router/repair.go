package router

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

type repairJSON struct {
	StuckVersion    version   `json:"stuck_version"`
	MinStuckVersion version   `json:"min_stuck_version"`
	Write           *lineJSON `json:"write"`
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
	class := pb.WriteClass_WRITE_CLASS_PERMISSION
	if isEdit(operation.Kind) {
		class = pb.WriteClass_WRITE_CLASS_EDIT
	}
	result, err := s.writeOperation(ctx, class, operation)
	s.logger.Warn("repair of a register", "token_id", x.claims.Id, "org", x.org, "op", body.Write.Op, "id", operation.Id, "principal", operation.Principal,
		"stuck_version", operation.StuckVersion, "min_stuck_version", operation.MinStuckVersion, "version", operation.Version, "error", err)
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
	case r.MinStuckVersion != 0 && (r.MinStuckVersion < r.Write.Version || r.MinStuckVersion > r.StuckVersion):
		return nil, newInvalidError("min_stuck_version is %d, expected from write.version %d to stuck_version %d", r.MinStuckVersion, r.Write.Version, r.StuckVersion)
	}
	operation.Version, operation.StuckVersion, operation.MinStuckVersion = int64(r.Write.Version), int64(r.StuckVersion), int64(r.MinStuckVersion)
	return operation, nil
}

func newOutdatedRepairError(operation *pb.Operation, result *pb.WriteResult) error {
	return apierror.New(apierror.VersionConflict, "the repair could undo another acknowledged write: from write.version upward, the register "+
		"remembers the versions %v, and may have had others. Repair with the source's current value. If that is version %d, and every other write "+
		"from version %d to %d is mistaken, repeat the repair with min_stuck_version %[3]d",
		result.KnownVersions, operation.Version, result.MinStuckVersion, operation.StuckVersion)
}

func newRepairRequiredError(result *pb.WriteResult) error {
	field := "repair"
	if result.AclOutcome == result.Outcome {
		field = "acl_repair"
	}
	return apierror.New(apierror.VersionConflict, "%s discards version %d, which this cluster has acknowledged as a direct write: "+
		"if that is the same mistake, repair the register here too, and repeat the line", field, result.Version)
}

func newDiscardedWriteError(result *pb.WriteResult) error {
	return apierror.New(apierror.VersionConflict, "an imported repair has discarded this write of version %d: "+
		"replay a line of the feed with its position, or if the write is correct, send it with the next version", result.LostVersion)
}

// getFeedTimestamp returns 0 for a write of the source system: a line without a position, or with one that is not from a feed.
func (l *lineJSON) getFeedTimestamp() uint64 {
	if l.Position != nil {
		if position, err := keyspace.ParseFeedPosition(*l.Position); err == nil {
			return uint64(position.Change.Timestamp)
		}
	}
	return 0
}

// setReplayFields copies the fields that order a change of a feed among the repairs of its register.
func (l *lineJSON) setReplayFields(operation *pb.Operation) error {
	operation.FeedTimestamp, operation.DeletedVersion, operation.EmptyAclVersion = l.getFeedTimestamp(), int64(l.DeletedVersion), int64(l.EmptyACLVersion)
	switch {
	case l.DeletedVersion != 0 && (operation.Kind != kindPut && operation.Kind != kindDelete || l.DeletedVersion >= l.Version):
		return newInvalidError("deleted_version %d requires a put or delete with a higher version", l.DeletedVersion)
	case l.EmptyACLVersion != 0 && operation.EmptyAclVersion >= operation.Acl.GetVersion():
		return newInvalidError("empty_acl_version %d requires an ACL with a higher version", l.EmptyACLVersion)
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
	return cmp.Or(err, aclErr, l.setPastWrites(operation))
}

func buildRepair(field string, repair *api.Repair) (*pb.Repair, error) {
	if repair == nil {
		return nil, nil
	}
	if repair.Count < 1 || repair.MaxVersion < 0 {
		return nil, newInvalidError("%s has count %d and max_version %d, expected at least 1 and 0", field, repair.Count, repair.MaxVersion)
	}
	if len(repair.Intervals) > document.MaxRepairIntervals {
		return nil, newInvalidError("%s has %d intervals, the limit is %d", field, len(repair.Intervals), document.MaxRepairIntervals)
	}
	hashes, err := decodeHashes(field, repair.DiscardedHashes)
	if err != nil {
		return nil, err
	}
	built := &pb.Repair{Count: repair.Count, MaxVersion: repair.MaxVersion, HasValue: repair.HasValue, DiscardedHashes: hashes}
	if repair.OriginalPosition != "" {
		position, err := keyspace.ParsePosition(repair.OriginalPosition)
		if err != nil {
			return nil, newInvalidError("%s.original_position: %v", field, err)
		}
		built.OriginalTimestamp = uint64(position.Timestamp)
	}
	var maxCount int64
	for i, interval := range repair.Intervals {
		if interval.Count < 1 || interval.MinStuckVersion < 1 || interval.StuckVersion != 0 && interval.StuckVersion < interval.MinStuckVersion {
			return nil, newInvalidError("%s.intervals.%d has count %d and the versions %d to %d, expected positive numbers and ascending versions",
				field, i, interval.Count, interval.MinStuckVersion, interval.StuckVersion)
		}
		maxCount = max(maxCount, interval.Count)
		if interval.MinUnknownVersion < 0 || interval.MinUnknownVersion > interval.MinStuckVersion {
			return nil, newInvalidError("%s.intervals.%d has min_unknown_version %d, which must be from 1 to min_stuck_version", field, i, interval.MinUnknownVersion)
		}
		built.Intervals = append(built.Intervals, &pb.RepairInterval{
			Count: interval.Count, MinStuckVersion: interval.MinStuckVersion, StuckVersion: interval.StuckVersion, MinUnknownVersion: interval.MinUnknownVersion,
		})
	}
	if maxCount != 0 && maxCount != repair.Count {
		return nil, newInvalidError("%s.count is %d, expected the highest count of its intervals, %d", field, repair.Count, maxCount)
	}
	return built, nil
}

func formatRepair(repair *pb.Repair) *api.Repair {
	if repair == nil {
		return nil
	}
	formatted := &api.Repair{Count: repair.Count, MaxVersion: repair.MaxVersion, HasValue: repair.HasValue, DiscardedHashes: encodeHashes(repair.DiscardedHashes)}
	if repair.OriginalTimestamp != 0 {
		formatted.OriginalPosition = keyspace.Position{Timestamp: keyspace.Timestamp(repair.OriginalTimestamp)}.String()
	}
	for _, interval := range repair.Intervals {
		formatted.Intervals = append(formatted.Intervals, api.RepairInterval{
			Count: interval.Count, MinStuckVersion: interval.MinStuckVersion, StuckVersion: interval.StuckVersion, MinUnknownVersion: interval.MinUnknownVersion,
		})
	}
	return formatted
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

// findResetValues maps each reset from a feed of release 0.1.0 to the next value of its register.
func findResetValues(items []*bulkItem) map[*bulkItem]*bulkItem {
	resets, values := map[registerID]*bulkItem{}, map[*bulkItem]*bulkItem{}
	for _, item := range items {
		operation, id := item.operation, getRegisterID(item.operation)
		if isReset(operation.Kind) && operation.Repair == nil {
			resets[id] = item
		} else if reset := resets[id]; reset != nil && operation.Kind != kindSetAttributes && operation.FeedTimestamp > reset.operation.FeedTimestamp {
			values[reset] = item
			delete(resets, id)
		}
	}
	return values
}

// completeResets withdraws the lost version of the pending resets that their values have applied.
func completeResets(values map[*bulkItem]*bulkItem) {
	for reset, value := range values {
		if isPending := reset.LostVersion == reset.Version; isPending && value.Status == http.StatusOK {
			reset.LostVersion = 0
		}
	}
}

type registerID struct {
	resetKind          pb.OperationKind
	org, id, principal string
}

// getRegisterID returns the content's register for a put, which may write the ACL too.
func getRegisterID(operation *pb.Operation) registerID {
	id := registerID{kindResetContent, operation.Org, operation.Id, operation.Principal}
	if isMembership(operation.Kind) {
		id.resetKind = kindResetMember
	} else if operation.Kind == kindSetACL || operation.Kind == kindResetACL {
		id.resetKind = kindResetACL
	}
	return id
}
