package main

import (
	"fmt"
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

func TestRevocationOutlastsPutWhoseACLIsSuperseded(t *testing.T) {
	f := startFedFixture(t)
	_, err := f.search.SetACL(t.Context(), "acme", "ticket-1", client.ACL{Version: stuckVersion, Allow: []string{"group:support"}})
	require.NoError(t, err)
	f.executeSQL("UPDATE tickets SET team = 'hr'")
	sender, inFlight := f.readFirstChange("key[1] = 'ticket' AND NOT is_revocation")
	f.executeSQL("INSERT INTO comments (org, ticket_id, body) VALUES ('acme', 1, 'a reply')")
	require.NoError(t, sender.sendChanges(t.Context(), []change{inFlight}, false))
	require.Equal(t, 1, f.countEntries("key[1] = 'ticket' AND is_revocation"))
	require.Equal(t, 1, f.countEntries("key[1] = 'ticket' AND NOT is_revocation"), "the comment's entry remains")
}

func TestRevocationIsRepeatedOnceTheDatabaseHasPassedItsWinner(t *testing.T) {
	f := startFedFixture(t)
	_, err := f.search.SetACL(t.Context(), "acme", "ticket-1", client.ACL{Version: stuckVersion, Allow: []string{"group:support"}})
	require.NoError(t, err)
	f.executeSQL(fmt.Sprintf(`UPDATE tickets SET team = 'hr';
		UPDATE search_versions SET version = %d WHERE key = '{ticket,acme,1}'; SELECT enqueue_key('{ticket,acme,1}')`, int64(stuckVersion)))
	for _, isFirstAttempt := range []bool{true, false} {
		sender, revocation := f.readFirstChange("key[1] = 'ticket' AND is_revocation")
		require.NoError(t, sender.sendChanges(t.Context(), []change{revocation}, false))
		require.Equal(t, isFirstAttempt, f.canRead("bob"))
		require.Equal(t, isFirstAttempt, f.countEntries("key[1] = 'ticket' AND is_revocation") == 1)
	}
}

// readFirstChange returns the change of the first entry that matches condition, and a feeder that can send it.
func (f *fixture) readFirstChange(condition string) (feeder, change) {
	sender := feeder{outbox: f.openOutbox(), search: f.search, printError: f.Errorf}
	entries := queryRows[struct {
		ID           int64
		IsRevocation bool
	}](f, "SELECT id, is_revocation FROM search_outbox WHERE "+condition+" ORDER BY id")
	require.NotEmpty(f, entries)
	sender.outbox.readsRevocations = entries[0].IsRevocation
	first, err := sender.outbox.readChange(f.Context(), []int64{entries[0].ID})
	f.requireNoError(err)
	return sender, first
}
