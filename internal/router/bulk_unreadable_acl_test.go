package router

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// The fixture has cluster version 1, at which the router compares a withheld line with the stored ACL.
func TestLineWhoseStoredACLIsUnreadableIsWithheldAndClosesIt(t *testing.T) {
	t.Parallel()
	for name, lines := range map[string]string{
		"a grant behind its invalid put": formatBulkLine("put", 0) + `{"op":"set_acl","org":"o","id":"d","version":2,"allow":["user:new","user:stored"]}`,
		"a put behind a line without an id": `{"op":"put","org":"o","id":17,"version":1}` + "\n" +
			`{"op":"put","org":"o","id":"d","version":3,"acl":{"version":3,"allow":["user:new","user:stored"]}}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireOutcome := func(node *fakeNode, expectsClosure bool) {
				reply, err := startFixture(t, node).client.WriteBulkLines(t.Context(), []byte(lines))
				require.NoError(t, err)
				require.Equal(t, []any{"1:400 2:424", expectsClosure}, []any{summarizeItems(reply.Items), reply.Items[1].Closed})
			}
			requireOutcome(&fakeNode{onWrite: answerWithheldLines}, false)
			requireOutcome(&fakeNode{onWrite: answerWithheldLines, onGetACL: func(*pb.GetACLRequest) (*pb.GetACLResponse, error) {
				return nil, errors.New("the ACL is unreadable")
			}}, true)
		})
	}
}
