package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

// A random history seldom has these requests. Behind a failed set_acl, the model also cannot tell whether the put was refused first.
func TestWithheldPutClosesNoACLThatItOnlyWidens(t *testing.T) {
	testcluster.RunInParallel(t)
	c := startCluster(t, localcluster.Config{PartitionCount: 1})
	for index, failedOp := range []string{client.OpPut, client.OpSetACL} {
		org := newOrganization(1, index)
		buildPut := func(version int64, allow ...string) client.Operation {
			return client.Operation{Op: client.OpPut, Org: org.name, ID: "d1", Version: version, Title: "ticket printer", ACL: &client.ACL{Version: version, Allow: allow}}
		}
		stored := buildPut(1, "user:ann")
		_, err := callUntilAnswered(c.ctx, func() (*client.WriteResult, error) {
			return c.api.PutDocument(c.ctx, org.name, stored.ID, client.Document{Version: 1, Title: stored.Title, ACL: stored.ACL})
		})
		require.NoError(t, err)
		org.model.writeLine(stored)
		lines := []client.Operation{{Op: failedOp, Org: org.name, ID: "d1", Version: 1}, buildPut(2, "user:ann", "user:bob")}
		items, err := org.sendLines(c, c.healthyRouter, lines)
		require.NoError(t, err)
		require.NoError(t, c.compareReads(org.name, org.model), failedOp)
		require.Equal(t, []any{conflict, client.CodeWithheld, false}, []any{items[0].Code, items[1].Code, items[1].Closed}, failedOp)
	}
}
