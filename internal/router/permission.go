package router

import (
	"cmp"
	"context"
	"strings"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/identifier"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/router/routing"
)

// readAtKey calls any replica of the partition that holds key. The reply for a key in a gap is empty.
func readAtKey[Reply any](
	ctx context.Context, s *server, key keyspace.Key, call func(ctx context.Context, client pb.DataClient, partition uint32) (*Reply, error),
) (*Reply, error) {
	return routing.FollowSplits(ctx, s.routing, keyspace.Range{First: key, Last: key}, func(current *clustermap.Map) (*Reply, error) {
		if current.IsInGap(key) {
			return new(Reply), nil
		}
		partition := current.FindPartition(key).ID
		return dispatch.CallAnyReplica(ctx, s.dispatcher, partition, func(ctx context.Context, client pb.DataClient) (*Reply, error) {
			return call(ctx, client, uint32(partition))
		})
	})
}

func (s *server) handleGetACL(ctx context.Context, x *exchange) (response, error) {
	org, id := x.org, x.id
	reply, err := readAtKey(ctx, s, keyspace.GetDocumentKey(org, id),
		func(ctx context.Context, client pb.DataClient, partition uint32) (*pb.GetACLResponse, error) {
			return client.GetACL(ctx, &pb.GetACLRequest{PartitionId: partition, Org: org, Id: id})
		})
	acl := formatACL(reply.GetAcl())
	if err == nil && acl == nil {
		err = apierror.New(apierror.NotFound, "document %q has no ACL", id)
	}
	return response{body: acl}, err
}

func (s *server) handleListMembers(ctx context.Context, x *exchange) (response, error) {
	org, group, after := x.org, x.group, x.query.Get("after")
	limit, err := x.getQueryLimit()
	if after != "" {
		err = cmp.Or(err, identifier.ValidatePrincipal("after", after))
	}
	if err = cmp.Or(err, validateUnprefixedID("group", group)); err != nil {
		return response{}, err
	}
	reply, err := readAtKey(ctx, s, keyspace.GetHomeKey(org),
		func(ctx context.Context, client pb.DataClient, partition uint32) (*pb.ListMembersResponse, error) {
			request := &pb.ListMembersRequest{PartitionId: partition, Org: org, Group: group, After: after, Limit: uint32(limit)}
			return client.ListMembers(ctx, request)
		})
	list := &api.MemberList{Members: []api.Member{}, Next: reply.GetNext()}
	for _, member := range reply.GetMembers() {
		list.Members = append(list.Members, api.Member{Principal: member.Principal, Version: member.Version})
	}
	return response{body: list}, err
}

func (s *server) handleListGroups(ctx context.Context, x *exchange) (response, error) {
	org, user := x.org, x.id
	if err := validateUnprefixedID("id", user); err != nil {
		return response{}, err
	}
	principals, err := routing.FollowSplits(ctx, s.routing, keyspace.GetOrgRange(org), func(current *clustermap.Map) (*pb.Principals, error) {
		reply, err := s.documents.resolveUser(ctx, &pb.ResolveUserRequest{PartitionId: uint32(current.FindPartition(keyspace.GetHomeKey(org)).ID), Org: org, User: user})
		return reply.GetPrincipals(), err
	})
	list := &api.GroupList{Groups: []string{}}
	for _, name := range principals.GetNames() {
		if group, isGroup := strings.CutPrefix(name, "group:"); isGroup {
			list.Groups = append(list.Groups, group)
		}
	}
	return response{body: list}, err
}
