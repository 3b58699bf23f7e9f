package router

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/cluster/access"
	"github.com/genswitch/genswitch/internal/cluster/transport/transporttest"
	"github.com/genswitch/genswitch/internal/node"
)

// startRealNode initializes a cluster of one in-process node, and returns the configuration of its routers.
func startRealNode(t *testing.T) Config {
	ports, err := localcluster.ReservePorts(1)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, ports.Release()) })
	join := []string{fmt.Sprint("127.0.0.1:", ports.BasePort)}
	config := node.Config{
		DataDirectory: t.TempDir(), MarkDirectory: t.TempDir(), Listen: join[0], Join: join,
		Credentials: transporttest.CreateCredentials(t), Logger: slog.New(slog.DiscardHandler),
	}
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(t, node.Run(t.Context(), config)) })
	t.Cleanup(running.Wait)
	_, err = node.InitializeCluster(t.Context(), node.InitializeConfig{
		Join: join, Credentials: config.Credentials, ReplicaCount: 1, PartitionCount: 2, SplitOrgs: map[string]int{splitOrg: 2},
	})
	require.NoError(t, err)
	return Config{Join: join, Credentials: config.Credentials, Logger: config.Logger}
}

// startFrozenRouter returns a router in the state of one whose machine was paused with all its clocks: it has the map of now,
// and its lease stays valid.
func startFrozenRouter(t *testing.T, config Config) *fixture {
	f := startRouter(t, config)
	_, err := f.server.watcher.WaitForMap(t.Context(), 0)
	require.NoError(t, err)
	f.server.stopWatcher()
	f.server.background.Wait()
	f.server.authorizer.Lease = access.NewLease(func(context.Context) error { return nil })
	f.server.background.Go(func() { f.server.authorizer.Lease.Run(t.Context()) })
	return f
}

func TestFrozenRouterRefusesRevokedToken(t *testing.T) {
	config := startRealNode(t)
	admin := client.New([]string{startRouter(t, config).url}, config.Credentials.AdminToken)
	defer admin.Close()
	createToken := func(role string) *client.AccessToken {
		token, err := admin.CreateToken(t.Context(), client.CreateTokenRequest{Role: role})
		require.NoError(t, err)
		return token
	}
	leakedAdmin, leakedSearch, valid := createToken(client.RoleAdmin), createToken(client.RoleSearch), createToken(client.RoleAdmin)
	frozen := startFrozenRouter(t, config)
	validClient := client.New([]string{frozen.url}, valid.Token)
	defer validClient.Close()
	for _, token := range []*client.AccessToken{leakedAdmin, leakedSearch} {
		_, err := admin.RevokeToken(t.Context(), token.ID)
		require.NoError(t, err)
	}

	// Its compressed text is too large for a multiplexed call.
	var largeText strings.Builder
	for largeText.Len() < 1<<20 {
		largeText.WriteString(rand.Text())
	}
	for _, org := range []string{"acme", splitOrg} {
		_, err := validClient.PutDocument(t.Context(), org, "d", client.Document{Version: 1, Body: "ticket", ACL: &client.ACL{Version: 1, Allow: []string{"everyone"}}})
		require.NoError(t, err)
		frozen.token = leakedAdmin.Token
		for _, request := range [][2]string{
			{"POST /v1/orgs/ORG/search", `{"query": "ticket", "user": "ann"}`},
			{"GET /v1/orgs/ORG/documents/d"}, {"GET /v1/orgs/ORG/documents/d?user=ann"}, {"GET /v1/orgs/ORG/documents/absent"}, {"GET /v1/orgs/ORG/documents/d/acl"},
			{"GET /v1/orgs/ORG/users/ann/groups"}, {"GET /v1/orgs/ORG/groups/g/members"},
			{"PUT /v1/orgs/ORG/documents/d", `{"version": 2}`},
			{"PUT /v1/orgs/ORG/documents/d", `{"version": 2, "body": "` + largeText.String() + `"}`},
			{"PUT /v1/orgs/ORG/documents/d/acl", `{"version": 2}`},
			{"PUT /v1/orgs/ORG/documents/d/attributes", `{"version": 2, "attributes": {}}`},
			{"DELETE /v1/orgs/ORG/documents/d?version=2"}, {"PUT /v1/orgs/ORG/groups/g/members/user:ann?version=1"},
			{"GET /v1/changes"}, {"GET /v1/queries/recent"}, {"GET /v1/cluster"}, {"DELETE /v1/orgs/ORG"},
		} {
			frozen.expectProblem(strings.Replace(request[0], "ORG", org, 1), strings.NewReader(request[1]), http.StatusUnauthorized, "is revoked")
		}
		_, text := frozen.sendRequest("POST /v1/bulk", strings.NewReader(`{"op": "delete", "org": "`+org+`", "id": "d", "version": 2}`))
		require.Contains(t, text, `"status":401`)
		frozen.token = leakedSearch.Token
		frozen.expectProblem("POST /v1/orgs/"+org+"/user-tokens", strings.NewReader(`{"user": "ann"}`), http.StatusUnauthorized, "is revoked")

		// The same search has just succeeded with a valid token.
		_, err = validClient.Search(t.Context(), org, client.SearchRequest{Query: "ticket", User: "ann"})
		require.NoError(t, err)
		frozen.expectProblem("POST /v1/orgs/"+org+"/search", strings.NewReader(`{"query": "ticket", "user": "ann"}`), http.StatusUnauthorized, "is revoked")
		document, err := validClient.GetDocument(t.Context(), org, "d")
		require.NoError(t, err)
		require.Equal(t, []int64{1, 1}, []int64{document.Version, document.ACL.Version})
	}
}
