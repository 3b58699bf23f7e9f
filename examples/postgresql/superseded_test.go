package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDocumentIsHiddenWhileItsTextIsStuck(t *testing.T) {
	f := startFedFixture(t)
	_, err := f.search.WriteBulkLines(t.Context(), []byte(`{"op":"put","org":"acme","id":"ticket-1","version":9000000000000000000,"title":"ticket"}`))
	require.NoError(t, err)
	f.executeSQL("DELETE FROM comments; INSERT INTO team_members VALUES ('acme', 'support', 'eve')")
	defer f.runFeeders(f.search)()
	waitUntilHidden := func() {
		f.waitUntil("the latest put allows nobody", func() bool {
			acl, err := f.search.GetACL(t.Context(), "acme", "ticket-1")
			require.NoError(t, err)
			latest := queryRows[struct{ Version int64 }](f, "SELECT version FROM search_versions WHERE key = '{ticket,acme,1}'")
			return acl.Version == latest[0].Version && len(acl.Allow) == 0
		})
	}
	f.waitUntilSent("key[1] = 'member'")
	waitUntilHidden()
	f.executeSQL("UPDATE tickets SET status = 'closed'")
	waitUntilHidden()
	require.False(t, f.canRead("eve"))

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
