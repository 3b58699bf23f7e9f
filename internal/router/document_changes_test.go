package router

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// The document's text and the user's memberships change between all calls. Only the first read finds it readable.
func TestDocumentReadEndsUnderConstantChanges(t *testing.T) {
	id := "d"
	for keyspace.DecodeRange(getPartitionRange(1)).Contains(keyspace.GetDocumentKey(splitOrg, id)) {
		id += "d"
	}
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
				return &pb.ResolveUserResponse{Principals: &pb.Principals{MembershipTimestamp: clock}, ChangedGroups: changedGroups}, nil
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
