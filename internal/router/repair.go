package router

import (
	"cmp"
	"context"
	"fmt"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/identifier"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/router/ingest"
	"github.com/genswitch/genswitch/internal/router/routing"
)

// beginKinds maps api.Register.Kind to the operation that begins a repair of such a register.
var beginKinds = map[string]pb.OperationKind{
	api.RegisterContent:    pb.OperationKind_OPERATION_KIND_BEGIN_CONTENT_REPAIR,
	api.RegisterACL:        pb.OperationKind_OPERATION_KIND_BEGIN_ACL_REPAIR,
	api.RegisterMembership: pb.OperationKind_OPERATION_KIND_BEGIN_MEMBER_REPAIR,
	api.RegisterSynonyms:   pb.OperationKind_OPERATION_KIND_BEGIN_CONTENT_REPAIR,
}

// buildRegisterName accepts the prefixed IDs that version 0.1.0 stored, since those registers can be stuck too.
func buildRegisterName(register api.Register) (*pb.RegisterName, error) {
	name := &pb.RegisterName{Kind: register.Kind, Id: cmp.Or(register.ID, register.Group), Principal: register.Principal}
	switch _, isKnown := beginKinds[register.Kind]; {
	case !isKnown:
		return nil, newInvalidError("register is %.40q, expected content, acl, membership or synonyms", register.Kind)
	case register.Kind == api.RegisterSynonyms:
		if name.Id == keyspace.SynonymsID && name.Principal == "" {
			return name, nil
		}
	case register.Kind == api.RegisterMembership && register.ID == "":
		return name, cmp.Or(identifier.Validate("group", register.Group), identifier.ValidatePrincipal("principal", register.Principal))
	case register.Kind != api.RegisterMembership && register.Group == "" && register.Principal == "":
		return name, identifier.Validate("id", register.ID)
	}
	return nil, newInvalidError("the register membership takes only group and principal, content and acl take only id, and synonyms takes none")
}

func formatRepairToken(token uint64) string { return fmt.Sprintf("%016x", token) }

func formatRegisterStatus(status *pb.RegisterStatus) api.RegisterState {
	name := status.GetName()
	state := api.RegisterState{
		Register: api.Register{Kind: name.GetKind(), ID: name.GetId()}, Version: status.GetVersion(), Epoch: int64(status.GetRepair().GetEpoch()), Closed: status.GetIsClosed(),
		AwaitedVersion: status.GetBounds().GetAwaitedVersion(), MaxTextVersion: status.GetBounds().GetExactTextVersion(),
		AwaitedAttributesVersion: status.GetBounds().GetAwaitedAttributesVersion(), Awaiting: status.GetIsAwaiting(),
	}
	if state.Kind == api.RegisterMembership {
		state.Register = api.Register{Kind: state.Kind, Group: name.Id, Principal: name.Principal}
	} else if state.ID == keyspace.SynonymsID {
		state.Kind = api.RegisterSynonyms
	}
	if status.GetRepair().GetIsRepairing() {
		state.RepairToken = formatRepairToken(status.Repair.Token)
	}
	for _, fence := range status.GetRepair().GetFences() {
		state.FencedVersions = append(state.FencedVersions, fence.Version)
		state.MinFencedVersions = append(state.MinFencedVersions, cmp.Or(fence.MinVersion, fence.Version))
	}
	return state
}

func (s *server) fetchRegister(ctx context.Context, org string, name *pb.RegisterName) (api.RegisterState, error) {
	key := keyspace.GetOperationKey(&pb.Operation{Org: org, Id: name.Id, Principal: name.Principal})
	status, err := readAtKey(ctx, s, key, func(ctx context.Context, client pb.DataClient, partition uint32) (*pb.RegisterStatus, error) {
		return client.GetRegister(ctx, &pb.GetRegisterRequest{PartitionId: partition, Org: org, Name: name})
	})
	if err == nil {
		status.Name = name // The reply for a gap has none.
	}
	return formatRegisterStatus(status), err
}

func (s *server) handleGetRegister(ctx context.Context, x *exchange) (response, error) {
	name, err := buildRegisterName(api.Register{Kind: x.query.Get("register"), ID: x.query.Get("id"), Group: x.query.Get("group"), Principal: x.query.Get("principal")})
	if err != nil {
		return response{}, err
	}
	state, err := s.fetchRegister(ctx, x.org, name)
	return response{body: &state}, err
}

func (s *server) handleListRepairs(ctx context.Context, x *exchange) (response, error) {
	org, keys := x.org, keyspace.GetOrgRange(x.org)
	list, err := routing.FollowSplits(ctx, s.routing, keys, func(current *clustermap.Map) (*api.RepairList, error) {
		partitions := current.FindPartitions(keys)
		replies := make([]*pb.ListRepairsResponse, len(partitions))
		var calls errgroup.Group
		for i, partition := range partitions {
			request := &pb.ListRepairsRequest{PartitionId: uint32(partition.ID), Org: org, Range: getOrgKeysOfPartition(org, partition).Encode(), Limit: maxPageLimit + 1}
			calls.Go(func() (err error) {
				replies[i], err = dispatch.CallAnyReplica(ctx, s.dispatcher, partition.ID, func(ctx context.Context, client pb.DataClient) (*pb.ListRepairsResponse, error) {
					return client.ListRepairs(ctx, request)
				})
				return err
			})
		}
		list, err := &api.RepairList{Repairs: []api.RegisterState{}}, calls.Wait()
		for _, reply := range replies {
			for _, status := range reply.GetRegisters() {
				if list.Truncated = len(list.Repairs) == maxPageLimit; list.Truncated {
					return list, err
				}
				list.Repairs = append(list.Repairs, formatRegisterStatus(status))
			}
		}
		return list, err
	})
	return response{body: list}, err
}

type beginRepairJSON struct {
	api.Register
	StuckVersion    *versionOrZero `json:"stuck_version"`
	MinStuckVersion versionOrZero  `json:"min_stuck_version"`
	IfEpoch         *uint64        `json:"if_epoch"`
	AddFence        bool           `json:"add_fence"`
}

func (s *server) handleBeginRepair(ctx context.Context, x *exchange) (response, error) {
	var body beginRepairJSON
	if err := decodeJSON(x.body, &body); err != nil {
		return response{}, err
	}
	name, err := buildRegisterName(body.Register)
	if err != nil {
		return response{}, err
	}
	if body.StuckVersion == nil || body.IfEpoch == nil {
		return response{}, newInvalidError("stuck_version and if_epoch are required: GET /v1/orgs/{org}/register returns the register's version and epoch")
	}
	if stuck := *body.StuckVersion; body.MinStuckVersion < min(stuck, 1) || body.MinStuckVersion > stuck {
		return response{}, newInvalidError("min_stuck_version is %d, expected the lowest version that the source may have sent by mistake, "+
			"which is stuck_version %d if there was only one", body.MinStuckVersion, stuck)
	}
	operation := &pb.Operation{
		Kind: beginKinds[name.Kind], Org: x.org, Id: name.Id, Principal: name.Principal, StuckVersion: int64(*body.StuckVersion), Epoch: *body.IfEpoch,
		MinStuckVersion: int64(body.MinStuckVersion), AddsFence: body.AddFence,
	}
	x.auditFields = []any{
		"register", name.Kind, "id", name.Id, "principal", name.Principal, "stuck_version", operation.StuckVersion,
		"min_stuck_version", operation.MinStuckVersion, "if_epoch", operation.Epoch, "add_fence", operation.AddsFence,
	}
	line := s.writer.WriteSingle(ctx, &ingest.Line{Operation: operation}, nil)
	return response{body: &api.RegisterState{
		Register: body.Register, Version: line.Result.Version, Epoch: int64(operation.Epoch + 1), Closed: true, RepairToken: formatRepairToken(line.RepairToken),
	}}, line.Err
}

type completeRepairJSON struct {
	api.CompleteRepairRequest
	Write *lineJSON `json:"write"`
}

func (r *completeRepairJSON) buildOperation(org string) (*pb.Operation, error) {
	token, err := strconv.ParseUint(r.RepairToken, 16, 64)
	if err != nil || token == 0 {
		return nil, newInvalidError("repair_token is %.40q, expected that of POST /v1/orgs/{org}/repairs", r.RepairToken)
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
	case operation.Kind == kindSetAttributes || operation.Kind == kindAwaitText || operation.Kind == kindEraseOrg:
		return nil, newInvalidError("write.op is %s, expected put, delete, set_acl, add_member, remove_member or set_synonyms", r.Write.Op)
	}
	if operation.RepairToken = token; isMembership(operation.Kind) {
		// The token shows that the register exists, whatever its name.
		return operation, nil
	}
	return operation, rejectPrefixedIDs(operation)
}

func (s *server) handleCompleteRepair(ctx context.Context, x *exchange) (response, error) {
	var body completeRepairJSON
	if err := decodeJSON(x.body, &body); err != nil {
		return response{}, err
	}
	operation, err := body.buildOperation(x.org)
	if err != nil {
		return response{}, err
	}
	x.auditFields = []any{"op", body.Write.Op, "id", operation.Id, "principal", operation.Principal, "version", int64(body.Write.Version)}
	return s.writeOperation(ctx, x, operation)
}
