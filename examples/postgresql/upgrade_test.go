package main

import (
	"net/http"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
)

const previousOutboxPath = "testdata/outbox-6ac343d.sql"

func (f *fixture) runUpgrade() {
	output, err := exec.CommandContext(f.Context(), "psql", "-X", "-d", f.database.Config().ConnConfig.Database, "-f", "upgrade.sql").CombinedOutput()
	require.NoError(f, err, "%s", output)
}

func TestUpgradeReplacesAlteredAndDeletedDocuments(t *testing.T) {
	f := startFixture(t, "TEMPLATE template0 ENCODING 'LATIN1' LOCALE 'C'")
	f.executeSQL(`INSERT INTO tickets VALUES ('acme', 1, E'caf\xe9', 'open', 'ann', E'Qualit\xe9'), ('acme', 2, 'ticket', 'open', 'ann', 'support');
		INSERT INTO team_members VALUES ('acme', E'Qualit\xe9', 'bob')`)
	f.executeFile(previousOutboxPath)
	_, err := f.search.WriteBulkLines(t.Context(), []byte(
		`{"op":"put","org":"acme","id":"ticket-1","version":1,"title":"caf\ufffd","acl":{"version":1,"allow":["group:Qualit\ufffd","user:ann"]}}
		{"op":"add_member","org":"acme","group":"Qualit\ufffd","principal":"user:bob","version":1}
		{"op":"delete","org":"acme","id":"ticket-2","version":1}`))
	require.NoError(t, err)
	require.True(t, f.canRead("bob"))

	f.runUpgrade()
	f.executeSQL("DELETE FROM team_members")
	stop := f.runFeeders(f.startFailingProxy(func(_ *http.Request, operation client.Operation) bool { return operation.Op == client.OpPut }))
	f.waitUntilSent("is_revocation")
	stop()
	require.False(t, f.canRead("bob"))

	f.executeSQL("UPDATE search_outbox SET due_time = now()")
	f.drainOutbox()
	require.False(t, f.canRead("bob"))
	for id, title := range map[string]string{"ticket-1": "café", "ticket-2": "ticket"} {
		document, err := f.search.GetDocumentAsUser(t.Context(), "acme", id, "ann")
		require.NoError(t, err)
		require.Equal(t, title, document.Title)
	}
}

func TestUpgradeSendsPendingRevocationsFirst(t *testing.T) {
	f := startFixture(t)
	f.executeSQL(`INSERT INTO tickets VALUES ('acme', 1, 'ticket', 'open', 'ann', 'support'); INSERT INTO team_members VALUES ('acme', 'sales', 'bob')`)
	f.executeFile(previousOutboxPath)
	_, err := f.search.WriteBulkLines(t.Context(), []byte(
		`{"op":"put","org":"acme","id":"ticket-1","version":1,"acl":{"version":1,"allow":["group:support","user:ann"]}}
		{"op":"add_member","org":"acme","group":"sales","principal":"user:bob","version":1}`))
	require.NoError(t, err)
	f.executeSQL("UPDATE tickets SET team = 'hr', requester = 'dan'; DELETE FROM team_members")
	f.runUpgrade()

	f.executeSQL(`INSERT INTO tickets VALUES ('acme', 2, 'ticket', 'open', 'dan', 'sales'); INSERT INTO team_members VALUES ('acme', 'support', 'eve')`)
	for _, entry := range queryRows[struct{ ID int64 }](f, "SELECT id FROM search_outbox WHERE key IN ('{ticket,acme,2}', '{member,acme,support,eve}')") {
		var line []byte
		require.NoError(t, f.database.QueryRow(t.Context(), getLineQuery(changesFile, false), entry.ID).Scan(&line))
		require.Empty(t, string(line), "the line does not wait for the pending revocations")
	}
	stop := f.runFeeders(f.startFailingProxy(func(_ *http.Request, operation client.Operation) bool { return operation.Op == client.OpPut }))
	f.waitUntilSent("is_revocation")
	stop()
	require.False(t, f.canRead("ann") || f.canRead("eve"))
	f.executeSQL("UPDATE search_outbox SET due_time = now()")
	f.requireNoDifference("ann", "bob", "dan", "eve")
}

func TestUpgradeMovesPrivateCommentsIntoTheirTicket(t *testing.T) {
	f := startFixture(t)
	f.executeSQL(`INSERT INTO tickets VALUES ('acme', 1, 'ticket', 'open', 'ann', 'support'); INSERT INTO team_members VALUES ('acme', 'support', 'bob');
		INSERT INTO comments (org, ticket_id, body, is_private) VALUES ('acme', 1, 'printer', false), ('acme', 1, 'refund', true)`)
	f.executeFile(previousOutboxPath)
	_, err := f.search.WriteBulkLines(t.Context(), []byte(
		`{"op":"put","org":"acme","id":"ticket-1","version":1,"title":"ticket","body":"printer","acl":{"version":1,"allow":["group:support","user:ann"]}}
		{"op":"put","org":"acme","id":"notes-1","version":1,"title":"ticket","body":"refund","acl":{"version":1,"allow":["group:support"]}}`))
	require.NoError(t, err)
	script, err := os.ReadFile("outbox.sql")
	require.NoError(t, err)
	_, err = f.database.Exec(t.Context(), string(script))
	require.ErrorContains(t, err, "run upgrade.sql")

	f.runUpgrade()
	f.requireNoDifference("ann", "bob")
	_, err = f.search.GetDocument(t.Context(), "acme", "notes-1")
	require.True(t, client.HasCode(err, client.CodeNotFound), err)
	for user, expected := range map[string]string{"ann": "", "bob": "refund"} {
		document, err := f.search.GetDocumentAsUser(t.Context(), "acme", "ticket-1", user)
		require.NoError(t, err)
		require.Equal(t, expected, document.Sections["notes"])
	}
}

func TestUpgradeKeepsPrivilegesAndCanBeRepeated(t *testing.T) {
	f := startFixture(t)
	f.executeFile(previousOutboxPath)
	f.executeSQL("GRANT SELECT, INSERT, UPDATE ON ALL TABLES IN SCHEMA public TO PUBLIC")
	f.runUpgrade()
	f.runUpgrade()
	// The predefined role has no privileges of its own on these tables.
	f.executeSQL("SET LOCAL ROLE pg_monitor; INSERT INTO tickets VALUES ('acme', 1, 'ticket', 'open', 'ann', 'support'); UPDATE tickets SET requester = 'bob'")
	f.requireNoDifference("ann", "bob")
}
