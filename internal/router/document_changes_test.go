package router

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func findIDOutsideHomePartition() string {
	id := "d"
	for keyspace.DecodeRange(getPartitionRange(1)).Contains(keyspace.GetDocumentKey(splitOrg, id)) {
		id += "d"
	}
	return id
}

// The document's text and the user's memberships change between all calls. Only the first read finds it readable.
func TestDocumentReadEndsUnderConstantChanges(t *testing.T) {
	id := findIDOutsideHomePartition()
	for changedGroups, expectedStatus := range map[*pb.ChangedGroups]int{
		{Gained: []string{"group:allowed"}, Lost: []string{"group:denied"}}: http.StatusOK,
		{Lost: []string{"group:allowed"}}:                                   http.StatusNotFound,
		{Gained: []string{"group:denied"}}:                                  http.StatusNotFound,
		nil:                                                                 http.StatusNotFound,
	} {
		var clock uint64
		f := startFixture(t, &fakeNode{
			onResolveUser: func(*pb.ResolveUserRequest) (*pb.ResolveUserResponse, error) {
				clock++
				return &pb.ResolveUserResponse{Principals: &pb.Principals{Names: []string{"group:allowed"}, MembershipTimestamp: clock}, ChangedGroups: changedGroups}, nil
			},
			onGetDocument: func(request *pb.GetDocumentRequest) (*pb.GetDocumentResponse, error) {
				reply := &pb.GetDocumentResponse{WriteTimestamp: clock, AclTimestamp: 1}
				if request.Principals.MembershipTimestamp == 1 {
					reply.Document = &pb.Operation{Content: document.EncodeContent(nil, nil, nil), Acl: &pb.ACL{Allow: []string{"group:allowed"}, Deny: []string{"group:denied"}}}
				}
				return reply, nil
			},
		})
		reply, text := f.sendRequest("GET /v1/orgs/split/documents/"+id+"?user=ann", nil)
		require.Equal(t, expectedStatus, reply.StatusCode, "%v: %s", changedGroups, text)
	}
}

// Between all calls, the ACL is rewritten, and the user briefly loses one group and gains another. The third read fails.
func TestDocumentReadIgnoresChangesThatCannotAlterAccess(t *testing.T) {
	const constant, lost, gained = "group:constant", "group:lost", "group:gained"
	addSection := func(allow string, deny ...string) *pb.ACL {
		return &pb.ACL{Allow: []string{constant}, Sections: []*pb.SectionACL{{Allow: []string{allow}, Deny: deny}}}
	}
	for acl, expectedStatus := range map[*pb.ACL]int{
		{Allow: []string{constant, lost}}:                   http.StatusOK,
		{Allow: []string{"group:other"}}:                    http.StatusNotFound,
		{Allow: []string{gained}, Deny: []string{constant}}: http.StatusNotFound,
		{Allow: []string{lost}}:                             http.StatusTooManyRequests,
		{Allow: []string{gained}}:                           http.StatusTooManyRequests,
		{Allow: []string{constant}, Deny: []string{gained}}: http.StatusTooManyRequests,
		{Allow: []string{constant}, Deny: []string{lost}}:   http.StatusTooManyRequests,
		addSection(constant):                                http.StatusOK,
		addSection("group:other"):                           http.StatusOK,
		addSection(gained, constant):                        http.StatusOK,
		addSection(lost):                                    http.StatusTooManyRequests,
		addSection(gained):                                  http.StatusTooManyRequests,
		addSection(constant, gained):                        http.StatusTooManyRequests,
		addSection(constant, lost):                          http.StatusTooManyRequests,
	} {
		f := startFixture(t, &fakeNode{
			onResolveUser: func(request *pb.ResolveUserRequest) (*pb.ResolveUserResponse, error) {
				clock := request.GetChangedAfterTimestamp() + 1
				return &pb.ResolveUserResponse{Principals: &pb.Principals{Names: []string{constant, lost}, MembershipTimestamp: clock},
					ChangedGroups: &pb.ChangedGroups{Gained: []string{gained}, Lost: []string{lost}}}, nil
			},
			onGetDocument: func(request *pb.GetDocumentRequest) (*pb.GetDocumentResponse, error) {
				names, timestamp := request.Principals.Names, request.Principals.MembershipTimestamp
				reply := &pb.GetDocumentResponse{WriteTimestamp: timestamp, AclTimestamp: timestamp}
				switch {
				case timestamp == 3:
					return nil, apierror.New(apierror.Overloaded, "third read")
				case containsAny(acl.Allow, names) && !containsAny(acl.Deny, names):
					reply.Document = &pb.Operation{Content: document.EncodeContent(nil, nil, nil), Acl: acl}
				case request.ReturnsUnreadableAcl:
					reply.UnreadableAcl = acl
				}
				return reply, nil
			},
		})
		reply, text := f.sendRequest("GET /v1/orgs/split/documents/"+findIDOutsideHomePartition()+"?user=ann", nil)
		require.Equal(t, expectedStatus, reply.StatusCode, "%v: %s", acl, text)
	}
}
