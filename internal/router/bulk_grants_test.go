package router

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/load/admission"
)

var replayedPosition = keyspace.Position{Timestamp: 9, Partition: 1}.String()

func TestGrantIsRefusedWithTheEditBeforeIt(t *testing.T) {
	t.Parallel()
	formatACLLine := func(id, principal string) string {
		return fmt.Sprintf(`{"op":"set_acl","org":"o","id":%q,"version":1,"allow":[%q],"position":%q}`+"\n", id, principal, replayedPosition)
	}
	put, grant := formatBulkLine("put", 1), formatACLLine("d", "everyone")
	acls := grant + formatACLLine("other", "everyone") + formatBulkLine("set_acl", 1)
	longPut := `{"body":"` + strings.Repeat("x", streamBufferBytes) + `",` + put[1:]
	for name, row := range map[string]struct {
		isRouterFull bool
		body         string
		// expected has the statuses of the last lines.
		expected []int
	}{
		"node":             {false, put + acls, []int{429, 429, 200, 200}},
		"later window":     {false, put + strings.Repeat("1\n", maxWindowLines) + acls, []int{429, 200, 200}},
		"router":           {true, put + acls, []int{429, 429, 200, 200}},
		"ACL first":        {true, grant + put + acls, []int{200, 429, 429, 200, 200}},
		"direct ACL":       {true, put + `{"op":"set_acl","org":"o","id":"d","version":1,"allow":["user:bob"]}`, []int{429, 200}},
		"unknown document": {true, longPut + acls, []int{429, 429, 429, 200}},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, newOverloadedNode())
			if row.isRouterFull {
				f.server.limiters[classBulk] = admission.NewLimiter(admission.Config{Refusal: "no capacity"})
			}
			reply, err := f.client.WriteBulkLines(t.Context(), []byte(row.body))
			require.NoError(t, err)
			for i, item := range reply.Items[len(reply.Items)-len(row.expected):] {
				require.Equal(t, row.expected[i], item.Status, "line %d", item.Line)
			}
		})
	}
}

func TestNarrowerACLPassesTheRefusedEditBeforeIt(t *testing.T) {
	t.Parallel()
	body := formatBulkLine("put", 1) + `{"op":"set_acl","org":"o","id":"d","version":6,"allow":["user:ann"],"position":"` + replayedPosition + `"}`
	reply, err := startFixture(t, newOverloadedNode()).client.WriteBulkLines(t.Context(), []byte(body))
	require.NoError(t, err)
	require.Equal(t, "1:429 2:200", summarizeItems(reply.Items))
}

func TestOrderedRequestRefusesADirectGrantWithItsEdit(t *testing.T) {
	t.Parallel()
	body := formatBulkLine("put", 1) + `{"op":"set_acl","org":"o","id":"d","version":1,"allow":["everyone"]}
{"op":"set_acl","org":"o","id":"d","version":6,"allow":["user:ann"]}`
	reply, err := startFixture(t, newOverloadedNode()).client.WriteOrderedBulkLines(t.Context(), []byte(body))
	require.NoError(t, err)
	require.Equal(t, "1:429 2:429 3:200", summarizeItems(reply.Items))
}

// The ACL of the last put may lose to a stored one that denies the group.
func TestPutFollowsAnEarlierMembershipAlthoughItsACLHasNoDeny(t *testing.T) {
	t.Parallel()
	var writtenIDs []string
	node := newOverloadedNode()
	node.onWrite = func(request *pb.WriteRequest) (*pb.WriteResponse, error) {
		for _, operation := range request.Operations {
			writtenIDs = append(writtenIDs, operation.Id)
		}
		return acknowledgeWrite(request), nil
	}
	reply, err := startFixture(t, node).client.WriteOrderedBulkLines(t.Context(), []byte(formatBulkLine("put", 2)+
		`{"op":"set_acl","org":"o","id":"d","version":2,"allow":["group:legal"]}
{"op":"add_member","org":"o","group":"leavers","principal":"user:eve","version":1}
{"op":"put","org":"o","id":"plan","version":2,"body":"secret","acl":{"version":1,"allow":["everyone"]}}`))
	require.NoError(t, err)
	require.Equal(t, "1:200 2:200 3:200 4:200", summarizeItems(reply.Items))
	node.runLocked(func() {
		require.Contains(t, writtenIDs[:slices.Index(writtenIDs, "plan")], "leavers")
	})
}
