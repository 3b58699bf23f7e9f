package replica

import (
	"cmp"
	"context"
	"strings"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/register"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// describeRegister copies its arguments, which may point into a block of the store.
func describeRegister(kind, id, principal string, version int64, repair *pb.RepairState) *pb.RegisterStatus {
	return &pb.RegisterStatus{
		Name: &pb.RegisterName{Kind: kind, Id: strings.Clone(id), Principal: principal}, Version: version, Repair: repair.CloneVT(), IsClosed: register.IsClosed(repair),
	}
}

func describeContent(document store.Document) *pb.RegisterStatus {
	status := describeRegister(api.RegisterContent, document.ID, "", document.GetVisibleVersion(), document.GetContentRepairState())
	status.Bounds, status.IsAwaiting = document.Bounds.CloneVT(), document.IsAwaiting()
	return status
}

func describeACL(document store.Document) *pb.RegisterStatus {
	return describeRegister(api.RegisterACL, document.ID, "", document.Acl.GetVersion(), document.GetACLRepairState())
}

func describeMembership(membership store.Membership) *pb.RegisterStatus {
	return describeRegister(api.RegisterMembership, membership.Group, membership.Principal, membership.Version, membership.GetRepairState())
}

// GetRegister implements pb.DataServer.
func (s *readService) GetRegister(ctx context.Context, request *pb.GetRegisterRequest) (*pb.RegisterStatus, error) {
	org, name := request.Org, request.Name
	key := keyspace.GetOperationKey(&pb.Operation{Org: org, Id: name.GetId(), Principal: name.GetPrincipal()})
	return serveStoreRead(ctx, s.host, request.PartitionId, org, key, func() (*pb.RegisterStatus, error) {
		if name.GetKind() == api.RegisterMembership {
			membership, err := s.store.GetMembership(org, name.Id, name.Principal)
			if s.store.IsErased(org, key) {
				membership.StoredMembership = &pb.StoredMembership{}
			}
			return describeMembership(membership), err
		}
		document, err := s.store.GetDocument(org, name.GetId())
		if name.GetKind() == api.RegisterACL {
			return describeACL(document), err
		}
		return describeContent(document), err
	})
}

// ListRepairs implements pb.DataServer. It scans the organization's rows, since an index would cost every write.
func (s *readService) ListRepairs(ctx context.Context, request *pb.ListRepairsRequest) (*pb.ListRepairsResponse, error) {
	keys := keyspace.DecodeRange(request.Range)
	// A split takes only the end of a partition's range.
	return serveStoreRead(ctx, s.host, request.PartitionId, request.Org, keys.Last, func() (*pb.ListRepairsResponse, error) {
		response := &pb.ListRepairsResponse{}
		addStatus := func(status *pb.RegisterStatus) {
			if len(response.Registers) < int(request.Limit) {
				response.Registers = append(response.Registers, status)
			}
		}
		err := s.store.ScanMemberships(keys, func(membership store.Membership) {
			if membership.Org == request.Org && membership.IsClosed() {
				addStatus(describeMembership(membership))
			}
		})
		return response, cmp.Or(err, s.store.ScanDocumentsInPlace(keys, func(document store.Document) error {
			if document.Org == request.Org && (document.IsContentClosed() || document.IsAwaiting()) {
				addStatus(describeContent(document))
			}
			if document.Org == request.Org && document.IsACLClosed() {
				addStatus(describeACL(document))
			}
			return ctx.Err()
		}))
	})
}
