package main

import (
	"net/http"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
)

func TestUpgradeReplacesAlteredAndDeletedDocuments(t *testing.T) {
	f := startFixture(t, "TEMPLATE template0 ENCODING 'LATIN1' LOCALE 'C'")
	f.executeSQL(`INSERT INTO tickets VALUES ('acme', 1, E'caf\xe9', 'open', 'ann', E'Qualit\xe9'), ('acme', 2, 'ticket', 'open', 'ann', 'support');
		INSERT INTO team_members VALUES ('acme', E'Qualit\xe9', 'bob')`)
	f.executeFile("outbox.sql")
	_, err := f.search.WriteBulkLines(t.Context(), []byte(
		`{"op":"put","org":"acme","id":"ticket-1","version":1,"title":"caf\ufffd","acl":{"version":1,"allow":["group:Qualit\ufffd","user:ann"]}}
		{"op":"add_member","org":"acme","group":"Qualit\ufffd","principal":"user:bob","version":1}
		{"op":"delete","org":"acme","id":"ticket-2","version":1}`))
	require.NoError(t, err)
	require.True(t, f.canRead("bob"))

	output, err := exec.CommandContext(t.Context(), "psql", "-X", "-d", f.database.Config().ConnConfig.Database, "-f", "upgrade.sql").CombinedOutput()
	require.NoError(t, err, "%s", output)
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
