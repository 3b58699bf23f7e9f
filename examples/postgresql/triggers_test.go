package main

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
)

// replicationSession has the settings of the process that applies a logical subscription.
const replicationSession = "SET LOCAL session_replication_role = replica; SET LOCAL search_path = ''; "

func TestTruncationAndReplicatedChangesRevoke(t *testing.T) {
	f := startFixture(t)
	f.executeFile("outbox.sql")
	// A second run replaces the triggers.
	f.executeFile("outbox.sql")
	for _, statement := range []string{
		"TRUNCATE team_members",
		"TRUNCATE comments",
		"TRUNCATE tickets CASCADE",
		"TRUNCATE team_members; INSERT INTO team_members VALUES ('acme', 'support', 'eve')",
		replicationSession + "DELETE FROM public.team_members",
		replicationSession + "UPDATE public.tickets SET team = 'legal'",
		replicationSession + "UPDATE public.comments SET is_private = true",
		replicationSession + "TRUNCATE public.tickets, public.comments, public.team_members",
	} {
		t.Log(statement)
		f.executeSQL(`DELETE FROM tickets; DELETE FROM team_members;
			INSERT INTO tickets VALUES ('acme', 1, 'ticket', 'open', 'ann', 'support');
			INSERT INTO comments (org, ticket_id, body) VALUES ('acme', 1, 'a password');
			INSERT INTO team_members VALUES ('acme', 'support', 'bob')`)
		f.drainOutbox()
		require.True(t, f.canRead("bob"))

		f.executeSQL(statement)
		stop := f.runFeeders(f.startFailingProxy(func(_ *http.Request, operation client.Operation) bool { return operation.Op == client.OpPut }))
		f.waitUntilSent("is_revocation")
		stop()
		require.False(t, f.canRead("bob"))
		f.executeSQL("UPDATE search_outbox SET due_time = now()")
		f.requireNoDifference("ann", "bob", "eve")
	}
}

func TestTruncationThatCannotReadEveryRowIsRefused(t *testing.T) {
	f := startFedFixture(t)
	f.executeSQL("GRANT ALL ON ALL TABLES IN SCHEMA public TO PUBLIC; ALTER TABLE team_members ENABLE ROW LEVEL SECURITY")
	for setting, expected := range map[string]string{
		"SET TRANSACTION ISOLATION LEVEL REPEATABLE READ": "expected read committed",
		"SET TRANSACTION ISOLATION LEVEL SERIALIZABLE":    "expected read committed",
		"SET LOCAL ROLE pg_monitor":                       "row-level security",
	} {
		_, err := f.database.Exec(t.Context(), setting+"; TRUNCATE team_members")
		require.ErrorContains(t, err, expected)
	}
}
