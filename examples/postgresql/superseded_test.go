package main

import (
	"io"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
)

func TestStuckTextIsHiddenWithoutAnyResponseUntilItsRepair(t *testing.T) {
	f := startFedFixture(t)
	_, err := f.search.PutDocument(t.Context(), "acme", "ticket-1", client.Document{Version: stuckVersion, Title: "ticket", Body: "a password"})
	require.NoError(t, err)
	f.executeSQL("DELETE FROM comments; UPDATE tickets SET requester = 'eve'")
	stop := f.runFeeders(f.startMockRouter(func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		_, _ = f.search.WriteBulkLines(request.Context(), body) // The feeder repeats it.
		panic(http.ErrAbortHandler)
	}))
	f.waitUntil("the ACL allows the new requester", func() bool {
		acl, err := f.search.GetACL(t.Context(), "acme", "ticket-1")
		require.NoError(t, err)
		return slices.Contains(acl.Allow, "user:eve")
	})
	stop()
	require.False(t, f.canRead("eve") || f.canRead("ann") || f.canRead("bob"))

	require.NoError(t, repairKey(t.Context(), f.openOutbox(), f.search, ticketKey))
	require.True(t, f.canRead("eve"))
	f.executeSQL("UPDATE search_outbox SET due_time = now()")
	f.requireNoDifference("ann", "bob", "eve")
}

func TestStuckTextIsHiddenFromANewMemberUntilTheDatabasePassesItsVersion(t *testing.T) {
	f := startFedFixture(t)
	_, err := f.search.PutDocument(t.Context(), "acme", "ticket-1", client.Document{Version: stuckVersion, Title: "ticket"})
	require.NoError(t, err)
	f.executeSQL("DELETE FROM comments; INSERT INTO team_members VALUES ('acme', 'support', 'eve')")
	defer f.runFeeders(f.search)()
	f.waitUntilSent("key[1] = 'member'")
	require.False(t, f.canRead("eve") || f.canRead("ann"))

	f.executeSQL("UPDATE search_versions SET version = 9000000000000000000 WHERE key = '{ticket,acme,1}'; SELECT enqueue_key('{ticket,acme,1}')")
	f.waitUntil("the document is readable again", func() bool { return f.canRead("eve") })
}

func TestRemovalThatLosesToARemovalBlocksNoPut(t *testing.T) {
	f := startFedFixture(t)
	_, err := f.search.RemoveMember(t.Context(), "acme", "support", "user:bob", 9e18)
	require.NoError(t, err)
	f.executeSQL("DELETE FROM team_members; UPDATE comments SET body = 'redacted'")
	defer f.runFeeders(f.search)()
	f.waitUntilSent("key[1] <> 'member' OR is_revocation")
	require.Equal(t, 1, f.countEntries("key[4] = 'bob'"))
}
