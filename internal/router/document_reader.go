package router

import (
	"context"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/cut"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/router/routing"
)

// roundsPerHold reads of a document prove that it is unchanged. If they fail to, the next ones hold its writes.
const roundsPerHold = 2

// documentReader reads documents and principals behind read barriers.
type documentReader struct {
	dispatcher *dispatch.Dispatcher
	routing    *routing.Table
	cuts       cut.Coordinator
}

// readDocument returns nil if the document is absent or deleted, or if user is set and may not read
// it. It omits the sections that such a user may not read, and is linearizable.
func (r *documentReader) readDocument(ctx context.Context, org, id, user string) (*pb.Operation, error) {
	return routing.FollowSplits(ctx, r.routing, keyspace.GetOrgRange(org), func(current *clustermap.Map) (*pb.Operation, error) {
		return r.readDocumentByMap(ctx, current, org, id, user)
	})
}

func (r *documentReader) readDocumentByMap(ctx context.Context, current *clustermap.Map, org, id, user string) (*pb.Operation, error) {
	if current.IsInGap(keyspace.GetDocumentKey(org, id)) {
		return nil, nil
	}
	home := current.FindPartition(keyspace.GetHomeKey(org)).ID
	partition := current.FindPartition(keyspace.GetDocumentKey(org, id)).ID
	read := func(user string, principals *pb.Principals, isRepeated bool) (*pb.GetDocumentResponse, error) {
		request := &pb.GetDocumentRequest{PartitionId: uint32(partition), Org: org, Id: id, User: user, Principals: principals, ReturnsUnreadableAcl: isRepeated}
		return dispatch.CallAnyReplica(ctx, r.dispatcher, partition, func(ctx context.Context, client pb.DataClient) (*pb.GetDocumentResponse, error) {
			return client.GetDocument(ctx, request)
		})
	}
	if user == "" || partition == home {
		reply, err := read(user, nil, false)
		return reply.GetDocument(), err
	}
	// The memberships and the document are in different logs. The answer is that of one instant if
	// either did not change while the other was read, as far as the answer depends on it.
	resolved, err := r.resolveUser(ctx, &pb.ResolveUserRequest{PartitionId: uint32(home), Org: org, User: user})
	if err != nil {
		return nil, err
	}
	startTime := time.Now()
	for previous, roundCount := new(pb.GetDocumentResponse), 0; ; roundCount++ {
		if roundCount > 0 && roundCount%roundsPerHold == 0 {
			roundDuration := time.Since(startTime) / time.Duration(roundCount)
			defer r.cuts.HoldKey(ctx, current, keyspace.GetDocumentKey(org, id), roundDuration)()
		}
		principals := resolved.Principals
		reply, err := read("", principals, previous.WriteTimestamp != 0)
		if err != nil || reply.WriteTimestamp == 0 {
			return nil, err
		}
		if reply.WriteTimestamp == previous.WriteTimestamp || reply.Document == nil && reply.AclTimestamp != 0 && reply.AclTimestamp == previous.AclTimestamp {
			return reply.Document, nil
		}
		timestamp := principals.MembershipTimestamp
		if resolved, err = r.resolveUser(ctx, &pb.ResolveUserRequest{PartitionId: uint32(home), Org: org, User: user, ChangedAfterTimestamp: &timestamp}); err != nil {
			return nil, err
		}
		if resolved.Principals.MembershipTimestamp == timestamp || isAccessConstant(reply, principals.Names, resolved.ChangedGroups) {
			return reply.Document, nil
		}
		previous = reply
	}
}

// isAccessConstant reports whether the ACL of reply and changed are known, and changed cannot have
// altered the access of a user who held principals, to the document or to a section.
func isAccessConstant(reply *pb.GetDocumentResponse, principals []string, changed *pb.ChangedGroups) bool {
	if changed == nil {
		return false
	}
	lost := slices.Sorted(slices.Values(changed.Lost))
	retained := slices.DeleteFunc(slices.Clone(principals), func(name string) bool { return containsAny(lost, []string{name}) })
	dropped := slices.DeleteFunc(slices.Clone(principals), func(name string) bool { return !containsAny(lost, []string{name}) })
	staysAllowed := func(lists document.Lists) bool {
		return containsAny(lists.GetAllow(), retained) && !containsAny(lists.GetDeny(), changed.Gained) && !containsAny(lists.GetDeny(), dropped)
	}
	staysDenied := func(lists document.Lists) bool {
		return containsAny(lists.GetDeny(), retained) || !containsAny(lists.GetAllow(), principals) && !containsAny(lists.GetAllow(), changed.Gained)
	}
	if acl := reply.Document.GetAcl(); acl != nil {
		return staysAllowed(acl) && !slices.ContainsFunc(acl.Sections, func(section *pb.SectionACL) bool { return !staysAllowed(section) && !staysDenied(section) })
	}
	return reply.UnreadableAcl != nil && staysDenied(reply.UnreadableAcl)
}

func containsAny(sortedSet, elements []string) bool {
	return slices.ContainsFunc(elements, func(element string) bool {
		_, found := slices.BinarySearch(sortedSet, element)
		return found
	})
}

// resolveUser returns the principals of a user behind a new read barrier.
func (r *documentReader) resolveUser(ctx context.Context, request *pb.ResolveUserRequest) (*pb.ResolveUserResponse, error) {
	reply, err := dispatch.CallAnyReplica(ctx, r.dispatcher, keyspace.PartitionID(request.PartitionId), func(ctx context.Context, client pb.DataClient) (*pb.ResolveUserResponse, error) {
		return client.ResolveUser(ctx, request)
	})
	if err == nil && reply.Principals == nil {
		// A read without principals would skip the permission check.
		err = apierror.New(apierror.Unavailable, "partition %d resolved no principals", request.PartitionId)
	}
	return reply, err
}
