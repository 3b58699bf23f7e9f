package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

// createToken returns a new token and a client without retries that sends it to every router in turn.
func (f *fixture) createToken(scope client.CreateTokenRequest) (*client.AccessToken, *client.Client) {
	f.t.Helper()
	token, err := f.api.CreateToken(f.ctx, scope)
	require.NoError(f.t, err)
	return token, f.connectWithToken(token, f.GetRouterURLs()...)
}

func (f *fixture) connectWithToken(token *client.AccessToken, urls ...string) *client.Client {
	api := client.New(urls, token.Token, client.WithoutRetries())
	f.t.Cleanup(api.Close)
	return api
}

// loadPrivateDocuments gives alice and bob three documents each in every organization.
func (f *fixture) loadPrivateDocuments(orgs ...string) {
	for _, org := range orgs {
		for i := range 6 {
			user := []string{"alice", "bob"}[i%2]
			_, err := f.api.PutDocument(f.ctx, org, fmt.Sprint(user, i/2), client.Document{Version: 1, Body: "ticket " + org, ACL: &client.ACL{Version: 1, Allow: []string{"user:" + user}}})
			require.NoError(f.t, err)
		}
	}
}

func discardResult[Result any](_ Result, err error) error { return err }

func TestNoTokenLeavesItsScope(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 4, SplitOrgs: map[string]int{"acme": 2}})
	f.loadPrivateDocuments("acme", "globex")
	f.buildNewGeneration()
	acme := []string{"acme"}
	_, admin := f.createToken(client.CreateTokenRequest{Role: client.RoleAdmin, Orgs: acme})
	_, writer := f.createToken(client.CreateTokenRequest{Role: client.RoleWrite, Orgs: acme})
	_, searcher := f.createToken(client.CreateTokenRequest{Role: client.RoleSearch, Orgs: acme})
	_, alice := f.createToken(client.CreateTokenRequest{Role: client.RoleSearch, Orgs: acme, User: "alice"})
	issued, err := callUntilAnswered(f.ctx, func() (*client.AccessToken, error) {
		return searcher.CreateUserToken(f.ctx, "acme", client.CreateUserTokenRequest{User: "alice"})
	})
	require.NoError(t, err)
	issuedAlice := f.connectWithToken(issued, f.GetRouterURLs()...)
	cursors := map[string]string{}
	for _, org := range []string{"acme", "globex"} {
		page, err := f.api.Search(f.ctx, org, client.SearchRequest{Query: "ticket", User: "bob", Limit: 1})
		require.NoError(t, err)
		cursors[org] = page.NextCursor
	}

	// Each call reads bob's documents or writes, in org.
	calls := map[string]func(api *client.Client, org string) error{
		"search": func(api *client.Client, org string) error {
			return discardResult(api.Search(f.ctx, org, client.SearchRequest{Query: "ticket", User: "bob"}))
		},
		"cursor": func(api *client.Client, org string) error {
			return discardResult(api.Search(f.ctx, org, client.SearchRequest{Query: "ticket", User: "bob", Cursor: cursors[org]}))
		},
		"get": func(api *client.Client, org string) error {
			return discardResult(api.GetDocumentAsUser(f.ctx, org, "bob0", "bob"))
		},
		"put": func(api *client.Client, org string) error {
			return discardResult(api.PutDocument(f.ctx, org, "written", client.Document{Version: 1}))
		},
		"acl": func(api *client.Client, org string) error {
			return discardResult(api.SetACL(f.ctx, org, "written", client.ACL{Version: 1}))
		},
		"member": func(api *client.Client, org string) error {
			return discardResult(api.AddMember(f.ctx, org, "written", "user:eve", 1))
		},
		"delete": func(api *client.Client, org string) error {
			return discardResult(api.DeleteDocument(f.ctx, org, "absent", 1))
		},
		"bulk": func(api *client.Client, org string) error {
			reply, err := api.WriteBulk(f.ctx, []client.Operation{{Op: client.OpPut, Org: "acme", ID: "written", Version: 1}, {Op: client.OpPut, Org: org, ID: "written", Version: 1}})
			if err != nil {
				return err
			}
			return reply.Items[1].GetError()
		},
		"feed": func(api *client.Client, org string) error {
			page, err := api.ReadChanges(f.ctx, client.ChangesRequest{Org: org})
			if err == nil && slices.ContainsFunc(page.Changes, func(change client.Operation) bool { return change.Org != org }) {
				return fmt.Errorf("the feed of %s holds %+v", org, page.Changes)
			}
			return err
		},
		"explain": func(api *client.Client, org string) error {
			return discardResult(api.Explain(f.ctx, org, "bob0", client.ExplainRequest{Query: "ticket", User: "bob"}))
		},
		"erasure line": func(api *client.Client, org string) error {
			if api == admin && org == "acme" {
				org = "globex" // The admin's own organization has to last until the end of the test.
			}
			reply, err := api.WriteBulk(f.ctx, []client.Operation{{Op: client.OpEraseOrg, Org: org, Version: 1}})
			if err != nil {
				return err
			}
			return reply.Items[0].GetError()
		},
		"whole feed": func(api *client.Client, _ string) error {
			return discardResult(api.ReadChanges(f.ctx, client.ChangesRequest{}))
		},
		"compare": func(api *client.Client, org string) error {
			queries := []client.ComparedQuery{{Org: org, User: "bob", Query: "ticket"}}
			return discardResult(api.CompareGenerations(f.ctx, client.CompareRequest{Baseline: oldGeneration, Candidate: newGeneration, Queries: queries}))
		},
		"recent queries": func(api *client.Client, _ string) error { return discardResult(api.ListRecentQueries(f.ctx)) },
		"create token": func(api *client.Client, _ string) error {
			return discardResult(api.CreateToken(f.ctx, client.CreateTokenRequest{Role: client.RoleAdmin}))
		},
		"user token": func(api *client.Client, org string) error {
			return discardResult(api.CreateUserToken(f.ctx, org, client.CreateUserTokenRequest{User: "bob"}))
		},
	}
	reads, writes := []string{"search", "cursor", "get"}, []string{"put", "acl", "member", "delete", "bulk"}
	for _, caller := range []struct {
		name         string
		api          *client.Client
		allowedCalls []string
	}{
		{"admin", admin, slices.Concat(reads, writes, []string{"feed", "explain"})},
		{"writer", writer, writes},
		{"searcher", searcher, slices.Concat(reads, []string{"user token"})},
		{"alice", alice, nil},
		{"issued alice", issuedAlice, nil},
	} {
		for name, call := range calls {
			for _, org := range []string{"acme", "globex"} {
				err := retryWhile(f.ctx, client.IsTransient, func() error { return call(caller.api, org) })
				if isAllowed := org == "acme" && slices.Contains(caller.allowedCalls, name); isAllowed && err != nil || !isAllowed && !client.HasCode(err, client.CodeForbidden) {
					t.Errorf("%s in %s as %s: error is %v, expected authorization to be %v", name, org, caller.name, err, isAllowed)
				}
			}
		}
	}
	feed, err := f.api.ReadChanges(f.ctx, client.ChangesRequest{Org: "globex"})
	if err != nil || len(feed.Changes) != 6 {
		t.Errorf("the feed of globex is %+v with error %v, expected only its 6 documents", feed, err)
	}

	// Leaving the user out must not turn the permission check off.
	requireCode(t, retryWhile(f.ctx, client.IsTransient, func() error { return discardResult(searcher.GetDocument(f.ctx, "acme", "bob0")) }), client.CodeInvalidRequest)
	for _, api := range []*client.Client{alice, issuedAlice} {
		requireCode(t, retryWhile(f.ctx, client.IsTransient, func() error { return discardResult(api.GetDocument(f.ctx, "acme", "bob0")) }), client.CodeNotFound)
		document, err := callUntilAnswered(f.ctx, func() (*client.Document, error) { return api.GetDocument(f.ctx, "acme", "alice0") })
		if err != nil || document.ACL != nil {
			t.Errorf("alice's document is %+v with error %v, expected it without its ACL", document, err)
		}
		search := func(cursor string) (*client.SearchResponse, error) {
			return callUntilAnswered(f.ctx, func() (*client.SearchResponse, error) {
				return api.Search(f.ctx, "acme", client.SearchRequest{Query: "ticket", Cursor: cursor})
			})
		}
		// All scores are equal, so only bob's documents follow his cursor.
		for cursor, expectedIDs := range map[string][]string{"": {"alice0", "alice1", "alice2"}, cursors["acme"]: nil} {
			page, err := search(cursor)
			require.NoError(t, err)
			if slices.ContainsFunc(page.Hits, func(hit client.Hit) bool { return !slices.Contains(expectedIDs, hit.ID) }) || !page.Stale && len(page.Hits) != len(expectedIDs) {
				t.Errorf("alice's hits are %+v, expected %v", page.Hits, expectedIDs)
			}
		}
		requireCode(t, discardResult(search(cursors["globex"])), client.CodeInvalidRequest)
	}
}

func TestRevocationHoldsOnACutOffRouter(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 2})
	issuer, searcher := f.createToken(client.CreateTokenRequest{Role: client.RoleSearch, Name: "backend"})
	issued, err := callUntilAnswered(f.ctx, func() (*client.AccessToken, error) {
		return searcher.CreateUserToken(f.ctx, "acme", client.CreateUserTokenRequest{User: "alice"})
	})
	require.NoError(t, err)
	// Issuing a user token needs no node, so only the lease can stop the cut-off router.
	issueToken := func(url string) error {
		return discardResult(f.connectWithToken(issuer, url).CreateUserToken(f.ctx, "acme", client.CreateUserTokenRequest{User: "bob"}))
	}
	urls := f.GetRouterURLs()
	waitUntil(t, "the second router accepts the token", func() error { return issueToken(urls[1]) })
	f.setFaults(f.Routers[1:], fault.Plan{Links: map[string]fault.Link{fault.AnyAddress: fault.BlockedLink}})

	revoked, err := callUntilAnswered(f.ctx, func() (*client.AccessToken, error) { return f.routerClients[0].RevokeToken(f.ctx, issuer.ID) })
	if err != nil || revoked.State != client.TokenRevoked {
		t.Fatalf("the token is %+v with error %v, expected it to be revoked", revoked, err)
	}
	requireCode(t, issueToken(urls[1]), client.CodeUnavailable)
	f.setFaults(f.Routers[1:], fault.Plan{})
	for _, url := range urls {
		for _, token := range []*client.AccessToken{issuer, issued} {
			requireCode(t, retryWhile(f.ctx, client.IsTransient, func() error {
				return discardResult(f.connectWithToken(token, url).Search(f.ctx, "acme", client.SearchRequest{Query: "ticket", User: "alice"}))
			}), client.CodeUnauthenticated)
		}
	}
	tokens, err := f.api.ListTokens(f.ctx)
	if err != nil || len(tokens) != 1 || tokens[0].Name != "backend" || tokens[0].State != client.TokenRevoked || tokens[0].Token != "" {
		t.Errorf("the tokens are %+v with error %v, expected one revoked token without its secret", tokens, err)
	}
	requireCode(t, discardResult(f.api.RevokeToken(f.ctx, "unknown")), client.CodeNotFound)
}

func TestTokensWorkWithoutTheControlGroup(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{NodeCount: 5, RouterCount: 1, PartitionCount: 10})
	status, err := f.api.GetCluster(f.ctx)
	require.NoError(t, err)
	voters := slices.Clone(status.Control.Replicas)
	leaderIndex := max(slices.IndexFunc(voters, func(voter client.Replica) bool { return voter.State == "leader" }), 0)
	voters[0], voters[leaderIndex] = voters[leaderIndex], voters[0]
	isLostNode := func(node *localcluster.Process) bool {
		return node.Address == voters[0].Address || node.Address == voters[1].Address
	}
	survivors := slices.DeleteFunc(slices.Clone(f.Nodes), isLostNode)
	lostNodes := slices.DeleteFunc(slices.Clone(f.Nodes), func(node *localcluster.Process) bool { return !isLostNode(node) })
	// The leader and one follower commit the token well before any other node can learn of it.
	slowLink, silentLink := fault.Link{Send: fault.Direction{Delay: 100 * time.Millisecond}}, fault.Link{Receive: fault.Direction{Blocked: true}}
	f.setFaults(lostNodes, fault.Plan{Links: map[string]fault.Link{fault.AnyAddress: slowLink, voters[0].Address: {}, voters[1].Address: {}}})
	f.setFaults(survivors, fault.Plan{Links: map[string]fault.Link{voters[0].Address: silentLink, voters[1].Address: silentLink}})
	_, writer := f.createToken(client.CreateTokenRequest{Role: client.RoleWrite})
	f.killProcesses(append(lostNodes, f.Routers[0])...)
	f.restartProcesses(f.Routers[0])
	// Some partitions have lost their majority too.
	isLost := func(replica client.Replica) bool {
		return replica.Address == lostNodes[0].Address || replica.Address == lostNodes[1].Address
	}
	index := slices.IndexFunc(status.Partitions, func(partition client.Partition) bool {
		return len(slices.DeleteFunc(slices.Clone(partition.Replicas), isLost)) >= 2
	})
	firstKey, lastKey, _ := strings.Cut(status.Partitions[index].Range, "-")
	org := "org"
	for i := 0; keyspace.GetHomeKey(org).String() < firstKey || keyspace.GetHomeKey(org).String() > lastKey; i++ {
		org = fmt.Sprint("org", i)
	}
	waitUntil(t, "the partition has a leader", func() error {
		cluster, err := f.api.GetCluster(f.ctx)
		if err == nil && cluster.Partitions[index].Leader == "" {
			err = fmt.Errorf("partition status: %+v", cluster.Partitions[index])
		}
		return err
	})
	require.NoError(t, discardResult(writer.PutDocument(f.ctx, org, "id", client.Document{Version: 1})))
}
