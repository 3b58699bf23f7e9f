package main

import (
	"bytes"
	"encoding/json"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
)

// startFedFixture has sent a ticket that its requester ann and the agent bob may read.
func startFedFixture(t *testing.T, databaseOptions ...string) *fixture {
	f := startFixture(t, databaseOptions...)
	f.executeFile("outbox.sql")
	f.executeSQL(`INSERT INTO tickets VALUES ('acme', 1, 'ticket', 'open', 'ann', 'support');
		INSERT INTO comments (org, ticket_id, body) VALUES ('acme', 1, 'a password');
		INSERT INTO team_members VALUES ('acme', 'support', 'bob')`)
	f.drainOutbox()
	require.True(t, f.canRead("ann") && f.canRead("bob"))
	return f
}

func (f *fixture) canRead(user string) bool {
	_, err := f.search.GetDocumentAsUser(f.Context(), "acme", "ticket-1", user)
	if !client.HasCode(err, client.CodeNotFound) {
		f.requireNoError(err)
	}
	return err == nil
}

func (f *fixture) startMockRouter(handler http.HandlerFunc) *client.Client {
	server := httptest.NewServer(handler)
	f.Cleanup(server.Close)
	return client.New([]string{server.URL}, "token")
}

// startFailingProxy forwards bulk lines, except that it answers 503 where isUnavailable returns true.
func (f *fixture) startFailingProxy(isUnavailable func(*http.Request, client.Operation) bool) *client.Client {
	return f.startMockRouter(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		var response client.BulkResponse
		for line := range bytes.Lines(body) {
			var operation client.Operation
			item := client.BulkItem{Status: http.StatusServiceUnavailable}
			if json.Unmarshal(line, &operation) == nil && !isUnavailable(request, operation) {
				if forwarded, err := f.search.WriteBulkLines(request.Context(), line); err == nil {
					item = forwarded.Items[0]
				}
			}
			response.Items = append(response.Items, item)
		}
		_ = json.NewEncoder(writer).Encode(response)
	})
}

func TestRefusedRequestDeletesNoDocument(t *testing.T) {
	f := startFedFixture(t)
	var requestCount, deleteCount atomic.Int64
	f.executeSQL("INSERT INTO comments (org, ticket_id, body) VALUES ('acme', 1, 'a reply')")
	stop := f.runFeeders(f.startMockRouter(func(writer http.ResponseWriter, request *http.Request) {
		if body, _ := io.ReadAll(request.Body); request.Method == http.MethodDelete || bytes.Contains(body, []byte(client.OpDelete)) {
			deleteCount.Add(1)
		}
		if requestCount.Add(1) == 1 {
			_, _ = io.WriteString(writer, `{"items":[{"status":503}]}`)
		} else {
			http.Error(writer, `{"code":"invalid_request"}`, http.StatusBadRequest)
		}
	}))
	defer stop()
	f.waitUntil("the third request", func() bool {
		f.executeSQL("UPDATE search_outbox SET due_time = now()")
		return requestCount.Load() >= 3
	})
	require.Zero(t, deleteCount.Load())
	require.Equal(t, 1, f.countEntries("true"))
}

func TestRevocationsOvertakeUnansweredRequests(t *testing.T) {
	f := startFedFixture(t)
	for _, test := range []struct{ user, revocation, reversal string }{
		{"bob", "DELETE FROM team_members", "INSERT INTO team_members VALUES ('acme', 'support', 'bob')"},
		{"bob", "UPDATE tickets SET team = 'hr'", "UPDATE tickets SET team = 'support'"},
		{"ann", "UPDATE comments SET is_private = true", "UPDATE comments SET is_private = false"},
		{"ann", "DELETE FROM tickets", "INSERT INTO tickets VALUES ('acme', 1, 'ticket', 'open', 'ann', 'support')"},
	} {
		f.executeSQL(`INSERT INTO tickets SELECT 'globex', id, 'ticket', 'open', 'eve', 'it' FROM generate_series(1, 300) AS id;
			DELETE FROM tickets WHERE org = 'globex'`)
		stop := f.runFeeders(f.startFailingProxy(func(request *http.Request, operation client.Operation) bool {
			if operation.Org == "globex" || operation.Op == client.OpPut || operation.Op == client.OpDelete {
				<-request.Context().Done()
			}
			return request.Context().Err() != nil
		}))
		f.waitUntilSent("attempt_count = 0")
		f.executeSQL(test.revocation)
		f.waitUntil(test.revocation+" is in effect", func() bool { return !f.canRead(test.user) })
		stop()
		f.executeSQL("TRUNCATE search_outbox; " + test.reversal)
		f.requireNoDifference("ann", "bob")
	}
}

func TestGrantWaitsForEarlierRevocation(t *testing.T) {
	const addAgent = "INSERT INTO team_members VALUES ('acme', 'support', 'eve')"
	for _, test := range []struct{ revocation, grant string }{
		{"UPDATE tickets SET team = 'hr'", addAgent},
		{"UPDATE comments SET body = 'redacted'", addAgent},
		{"DELETE FROM team_members", "INSERT INTO comments (org, ticket_id, body) VALUES ('acme', 1, 'about bob')"},
	} {
		t.Run(test.revocation, func(t *testing.T) {
			f := startFedFixture(t)
			f.executeSQL(test.revocation)
			f.executeSQL(test.grant)
			// This entry is the last of the same batch.
			f.executeSQL("INSERT INTO team_members VALUES ('globex', 'it', 'eve')")
			var grantCount atomic.Int64
			stop := f.runFeeders(f.startFailingProxy(func(_ *http.Request, operation client.Operation) bool {
				if operation.Org == "acme" && (operation.Group != "") == (test.grant == addAgent) {
					grantCount.Add(1)
				}
				return operation.Org == "acme"
			}))
			f.waitUntilSent("key[2] = 'globex'")
			stop()
			require.Zero(t, grantCount.Load())
			f.executeSQL("UPDATE search_outbox SET due_time = now() WHERE attempt_count > 0")
			f.requireNoDifference("ann", "bob", "eve")
		})
	}
}

func TestEntriesOfOneKeyAreSentOnce(t *testing.T) {
	f := startFedFixture(t)
	f.executeSQL("INSERT INTO comments (org, ticket_id, body) SELECT 'acme', 1, repeat('word ', 1000) FROM generate_series(1, 1000)")
	var lineCount atomic.Int64
	defer f.runFeeders(f.startFailingProxy(func(*http.Request, client.Operation) bool {
		lineCount.Add(1)
		return false
	}))()
	f.waitUntilSent("true")
	// An expired lease or a retried request repeats the line.
	require.Less(t, lineCount.Load(), int64(100))
	document, err := f.search.GetDocument(t.Context(), "acme", "ticket-1")
	require.NoError(t, err)
	require.True(t, document.Body == f.listExpectedDocuments()["ticket-1"].Body[:1_000_000])
}

func TestInvalidEntriesBlockNoOther(t *testing.T) {
	f := startFedFixture(t)
	f.executeSQL(`INSERT INTO tickets VALUES ('acme', 2, 'ticket', repeat('x', 65 << 20), 'ann', 'support');
		INSERT INTO team_members VALUES ('acme', 'support', ''); DELETE FROM team_members WHERE agent = '';
		UPDATE tickets SET requester = 'eve' WHERE id = 1`)
	defer f.runFeeders(f.search)()
	f.waitUntilSent("key[1] <> 'member'")
	require.True(t, f.canRead("eve"))
}

func TestWithheldChangeIsRepeatedAtOnceWithoutTheFailedOne(t *testing.T) {
	f := startFedFixture(t)
	f.executeSQL("INSERT INTO team_members VALUES ('acme', 'support', ''), ('acme', 'support', 'eve')")
	sender, invalid := f.readFirstChange("key[4] = ''")
	_, addition := f.readFirstChange("key[4] = 'eve'")
	require.NoError(t, sender.sendChanges(t.Context(), []change{invalid, addition}, false))
	require.True(t, f.canRead("eve"))
}

func TestOrganizationThatFailsWholeRequestsBlocksNoOther(t *testing.T) {
	f := startFedFixture(t)
	f.executeSQL("INSERT INTO team_members VALUES ('unavailable', 'support', 'bob'), ('acme', 'support', 'eve')")
	sender, failing := f.readFirstChange("key[4] = 'bob'")
	_, addition := f.readFirstChange("key[4] = 'eve'")
	sender.printError, sender.search = t.Logf, f.startMockRouter(func(writer http.ResponseWriter, request *http.Request) {
		response := &client.BulkResponse{}
		if body, _ := io.ReadAll(request.Body); bytes.Contains(body, []byte("unavailable")) {
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else if len(body) > 0 {
			response, _ = f.search.WriteBulkLines(request.Context(), body)
		}
		_ = json.NewEncoder(writer).Encode(response)
	})
	require.Error(t, sender.sendChanges(t.Context(), []change{failing, addition}, false))
	require.True(t, f.canRead("eve"))
	require.Equal(t, 1, f.countEntries("true"))
}

func TestTextIsConvertedFromTheDatabaseEncoding(t *testing.T) {
	f := startFedFixture(t, "TEMPLATE template0 ENCODING 'WIN1251' LOCALE 'C'")
	// WIN1251 does not assign the byte 0x98.
	f.executeSQL(strings.NewReplacer("FIRST", `E'\xca'`, "SECOND", `E'\xd1'`, "UNASSIGNED", `E'\x98'`).Replace(`
		INSERT INTO team_members VALUES ('acme', FIRST, UNASSIGNED), ('acme', FIRST, 'carol'), ('acme', SECOND, 'eve');
		DELETE FROM team_members WHERE agent = UNASSIGNED;
		UPDATE tickets SET team = FIRST, subject = SECOND`))
	defer f.runFeeders(f.search)()
	f.waitUntilSent(`key[4] IS DISTINCT FROM E'\x98'`)
	require.False(t, f.canRead("eve"))
	document, err := f.search.GetDocumentAsUser(t.Context(), "acme", "ticket-1", "carol")
	require.NoError(t, err)
	require.Equal(t, "\u0421", document.Title)
}

func TestRevocationThatLosesToAForeignVersionStaysInTheOutbox(t *testing.T) {
	f := startFedFixture(t)
	_, err := f.search.AddMember(t.Context(), "acme", "support", "user:bob", math.MaxInt64)
	require.NoError(t, err)
	f.executeSQL("INSERT INTO team_members VALUES ('globex', 'it', 'eve'); DELETE FROM team_members")
	defer f.runFeeders(f.search)()
	f.waitUntilSent("key[2] = 'globex'")
	require.Equal(t, 2, f.countEntries("key[4] = 'bob'"))
}

func TestUnknownFieldDeletesNoDocumentAndNoRevocation(t *testing.T) {
	f := startFedFixture(t)
	f.executeSQL("UPDATE comments SET body = 'redacted'")
	for _, condition := range []string{"NOT is_revocation", "is_revocation"} {
		sender, next := f.readFirstChange(condition)
		next.line = append([]byte(`{"misspelled": true, `), next.line[1:]...)
		require.NoError(t, sender.sendChanges(t.Context(), []change{next}, false))
		require.Equal(t, 2, f.countEntries("due_time <= now()"), "the revocation is due, and the put remains")
	}
	f.requireNoDifference("ann", "bob")
}

func TestLeaseEndsAfterClockStepsBack(t *testing.T) {
	f := startFedFixture(t)
	f.executeSQL("DELETE FROM team_members; UPDATE search_outbox SET attempt_count = 1, due_time = now() + interval '1 hour'")
	f.drainOutbox()
	require.False(t, f.canRead("bob"))
}

func TestSilentDatabaseEndsStatementAndIdleConnections(t *testing.T) {
	f := startFixture(t)
	database, err := openOutbox(t.Context(), f.database.Config().ConnString(), 2*time.Second)
	require.NoError(t, err)
	defer database.Close()
	silent, err := database.Acquire(t.Context())
	require.NoError(t, err)
	var earlierPID, laterPID int
	require.NoError(t, database.QueryRow(t.Context(), "SELECT pg_backend_pid()").Scan(&earlierPID))
	_, err = silent.Exec(t.Context(), "SELECT pg_sleep(30)")
	silent.Release()
	require.ErrorContains(t, err, "has sent nothing")
	require.NoError(t, database.QueryRow(t.Context(), "SELECT pg_backend_pid()").Scan(&laterPID))
	require.NotEqual(t, earlierPID, laterPID)
}

func TestLockedTablesDelayNoRevocation(t *testing.T) {
	f := startFedFixture(t)
	f.executeSQL("DELETE FROM team_members; UPDATE tickets SET requester = 'eve'")
	maintenance, err := f.database.Begin(t.Context())
	require.NoError(t, err)
	defer func() { require.NoError(t, maintenance.Rollback(t.Context())) }()
	_, err = maintenance.Exec(t.Context(), "LOCK TABLE tickets, comments, team_members IN ACCESS EXCLUSIVE MODE")
	require.NoError(t, err)
	defer f.runFeeders(f.search)()
	f.waitUntilSent("is_revocation")
	require.False(t, f.canRead("ann") || f.canRead("bob"))
}
