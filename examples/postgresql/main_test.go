package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

const (
	// serverVariable permits the test to create a database on the server that the PG variables name.
	serverVariable = "GENSWITCH_TEST_POSTGRESQL"
	// feederVariable makes the test binary run main.
	feederVariable = "GENSWITCH_TEST_FEEDER"
	ticketCount    = 600
	// Writers change only the first hotTicketCount tickets, so their transactions overlap.
	hotTicketCount = 40
	teamCount      = 3
	agentCount     = 6
)

func TestMain(m *testing.M) {
	if os.Getenv(feederVariable) != "" {
		main()
	}
	os.Exit(testcluster.RunTests(m))
}

type fixture struct {
	*testing.T
	database *pgxpool.Pool
	cluster  *localcluster.Cluster
	search   *client.Client
}

func (f *fixture) requireNoError(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func startFixture(t *testing.T, databaseOptions ...string) *fixture {
	if os.Getenv(serverVariable) == "" {
		t.Skipf("no PostgreSQL: run %s=1 pg_virtualenv -t go test ./examples/postgresql", serverVariable)
	}
	f := &fixture{T: t, cluster: testcluster.Start(t, localcluster.Config{PartitionCount: 2, SplitOrgs: map[string]int{"acme": 2}})}
	f.search = client.New(f.cluster.GetRouterURLs(), f.cluster.Token)
	t.Cleanup(f.search.Close)
	server, err := pgx.Connect(t.Context(), "")
	f.requireNoError(err)
	name := fmt.Sprint("genswitch_test_", rand.Uint32())
	_, err = server.Exec(t.Context(), "CREATE DATABASE "+name+" "+strings.Join(databaseOptions, " "))
	f.requireNoError(err)
	t.Cleanup(func() {
		_, err := server.Exec(context.Background(), "DROP DATABASE "+name+" WITH (FORCE)")
		f.requireNoError(errors.Join(err, server.Close(context.Background())))
	})
	f.database, err = pgxpool.New(t.Context(), "pool_max_conns=10 deadlock_timeout=20ms dbname="+name)
	f.requireNoError(err)
	t.Cleanup(f.database.Close)
	f.executeFile("helpdesk.sql")
	return f
}

func (f *fixture) executeSQL(statements string) {
	f.Helper()
	_, err := f.database.Exec(f.Context(), statements)
	f.requireNoError(err)
}

func (f *fixture) executeFile(path string) {
	statements, err := os.ReadFile(path)
	f.requireNoError(err)
	f.executeSQL(string(statements))
}

func (f *fixture) startFeeder() (kill func()) {
	command := exec.CommandContext(f.Context(), os.Args[0])
	command.Stderr = os.Stderr
	command.Env = append(os.Environ(), feederVariable+"=1", "DATABASE_URL="+f.database.Config().ConnString(),
		"GENSWITCH_URL="+strings.Join(f.cluster.GetRouterURLs(), ","), "GENSWITCH_TOKEN="+f.cluster.Token)
	f.requireNoError(command.Start())
	return func() {
		f.requireNoError(command.Process.Kill())
		_ = command.Wait() // It reports the signal.
	}
}

func queryRows[Row any](f *fixture, query string) []Row {
	rows, _ := f.database.Query(f.Context(), query) // CollectRows returns the error.
	collected, err := pgx.CollectRows(rows, pgx.RowToStructByPos[Row])
	f.requireNoError(err)
	return collected
}

// runFeeders feeds through search until stop is called. It tolerates errors, for tests that cause them.
func (f *fixture) runFeeders(search *client.Client) (stop func()) {
	return f.startFeederLoops(search, f.Logf)
}

func (f *fixture) startFeederLoops(search *client.Client, printError func(string, ...any)) (stop func()) {
	ctx, cancel := context.WithCancel(f.Context())
	result := make(chan error, 1)
	go func() { result <- runFeeders(ctx, f.database.Config().ConnString(), search, printError) }()
	return func() {
		cancel()
		f.requireNoError(<-result)
	}
}

func (f *fixture) waitUntil(description string, isDone func() bool) {
	f.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !isDone(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatalf("timeout before %s", description)
		}
	}
}

func (f *fixture) countEntries(condition string) int {
	return len(queryRows[struct{ ID int64 }](f, "SELECT id FROM search_outbox WHERE "+condition))
}

func (f *fixture) waitUntilSent(condition string) {
	f.Helper()
	f.waitUntil("the outbox has no entry where "+condition, func() bool { return f.countEntries(condition) == 0 })
}

func (f *fixture) drainOutbox() {
	f.Helper()
	defer f.startFeederLoops(f.search, f.Errorf)()
	f.waitUntilSent("true")
}

// listExpectedDocuments derives the documents of acme from the application's tables, without changes.sql.
func (f *fixture) listExpectedDocuments() map[string]*client.Document {
	type ticket struct{ ID, Subject, Status, Requester, Team string }
	type comment struct {
		TicketID, Body string
		IsPrivate      bool
	}
	public, private, documents := map[string][]string{}, map[string][]string{}, map[string]*client.Document{}
	for _, row := range queryRows[comment](f, "SELECT ticket_id::text, body, is_private FROM comments ORDER BY id") {
		if row.IsPrivate {
			private[row.TicketID] = append(private[row.TicketID], row.Body)
		} else {
			public[row.TicketID] = append(public[row.TicketID], row.Body)
		}
	}
	for _, row := range queryRows[ticket](f, "SELECT id::text, subject, status, requester, team FROM tickets WHERE org = 'acme'") {
		document := &client.Document{Title: row.Subject, Body: strings.Join(public[row.ID], "\n\n"),
			Attributes: client.Attributes{"status": row.Status, "ticket": row.ID}, ACL: &client.ACL{Allow: []string{"group:" + row.Team, "user:" + row.Requester}}}
		if documents["ticket-"+row.ID] = document; private[row.ID] != nil {
			document.Sections = map[string]string{"notes": strings.Join(private[row.ID], "\n\n")}
			document.ACL.Sections = map[string]client.SectionACL{"notes": {Allow: []string{"group:" + row.Team}}}
		}
	}
	return documents
}

// requireNoDifference drains the outbox, and compares every document and what each of users finds.
func (f *fixture) requireNoDifference(users ...string) {
	f.Helper()
	f.drainOutbox()
	documents := f.listExpectedDocuments()
	formatDocument := func(d *client.Document) string {
		return fmt.Sprintf("%q %q %q %v %q %q", d.Title, d.Body, d.Sections, d.Attributes, d.ACL.Allow, d.ACL.Sections)
	}
	for id, expected := range documents {
		actual, err := f.search.GetDocument(f.Context(), "acme", id)
		f.requireNoError(err)
		if formatDocument(actual) != formatDocument(expected) {
			f.Fatalf("%s is %s, expected %s", id, formatDocument(actual), formatDocument(expected))
		}
	}
	type member struct{ Group, Agent string }
	members := queryRows[member](f, "SELECT 'group:' || team, agent FROM team_members")
	for _, user := range users {
		var expectedIDs []string
		for id, document := range documents {
			if slices.Contains(members, member{document.ACL.Allow[0], user}) || slices.Contains(document.ACL.Allow, "user:"+user) {
				expectedIDs = append(expectedIDs, id)
			}
		}
		slices.Sort(expectedIDs)
		if actualIDs := f.listReadableIDs(user); !slices.Equal(actualIDs, expectedIDs) {
			f.Fatalf("%s finds %v, expected %v", user, actualIDs, expectedIDs)
		}
	}
}

func (f *fixture) listReadableIDs(user string) (ids []string) {
	ctx, cancel := context.WithTimeout(f.Context(), time.Minute)
	defer cancel()
	for {
		page, err := f.search.Search(ctx, "acme", client.SearchRequest{Query: "ticket", User: user, Limit: 1000})
		f.requireNoError(err)
		if !page.Stale {
			for _, hit := range page.Hits {
				ids = append(ids, hit.ID)
			}
			slices.Sort(ids)
			return ids
		}
	}
}

func TestChangesThatTimestampsWouldLose(t *testing.T) {
	f := startFixture(t)
	f.executeFile("outbox.sql")
	f.executeSQL(`INSERT INTO tickets VALUES ('acme', 1, 'ticket', 'open', 'ann', 'support');
		INSERT INTO team_members VALUES ('acme', 'support', 'bob'), ('acme', 'legal', 'eve')`)

	// The revocation starts first, takes the lower outbox ID, and commits last.
	revocation, err := f.database.Begin(t.Context())
	f.requireNoError(err)
	defer func() { _ = revocation.Rollback(t.Context()) }()
	_, err = revocation.Exec(t.Context(), "DELETE FROM team_members WHERE agent = 'eve'")
	f.requireNoError(err)
	f.executeSQL("INSERT INTO comments (org, ticket_id, body) VALUES ('acme', 1, 'a password')")
	f.requireNoDifference("ann", "bob", "eve")
	_, err = revocation.Exec(t.Context(), "UPDATE tickets SET team = 'legal'")
	f.requireNoError(errors.Join(err, revocation.Commit(t.Context())))
	f.requireNoDifference("ann", "bob", "eve")

	for _, statement := range []string{
		"UPDATE comments SET is_private = true",
		"UPDATE team_members SET team = 'legal'",
		"DELETE FROM tickets",
		"INSERT INTO tickets VALUES ('acme', 1, 'another ticket', 'open', 'eve', 'support')",
		"UPDATE tickets SET org = 'globex'",
		"UPDATE tickets SET org = 'acme'",
	} {
		f.executeSQL(statement)
		f.requireNoDifference("ann", "bob", "eve")
	}

	f.executeSQL("UPDATE tickets SET requester = ''")
	f.drainOutbox()
	if ids := f.listReadableIDs("eve"); len(ids) > 0 {
		t.Errorf("the former requester finds %v after a change with an invalid ACL", ids)
	}
}

// generateStatement returns a random change of a hot ticket or a membership.
func generateStatement(random *rand.Rand) string {
	statements := []string{
		"INSERT INTO tickets VALUES ('acme', ID, 'ticket NUMBER', 'open', 'USER', 'TEAM') ON CONFLICT DO NOTHING",
		"UPDATE tickets SET subject = 'ticket NUMBER', status = 'sNUMBER' WHERE id = ID",
		"UPDATE tickets SET team = 'TEAM', requester = 'USER' WHERE id = ID",
		"DELETE FROM tickets WHERE id = ID AND team = 'TEAM'",
		"INSERT INTO comments (org, ticket_id, body, is_private) SELECT org, id, 'NUMBER', NUMBER % 2 = 0 FROM tickets WHERE id = ID FOR KEY SHARE",
		"UPDATE comments SET is_private = NOT is_private WHERE ticket_id = ID AND id % 2 = NUMBER % 2",
		"INSERT INTO team_members VALUES ('acme', 'TEAM', 'USER') ON CONFLICT DO NOTHING",
		"DELETE FROM team_members WHERE (team, agent) = ('TEAM', 'USER')",
	}
	return strings.NewReplacer("ID", fmt.Sprint(1+random.IntN(hotTicketCount)), "NUMBER", fmt.Sprint(random.Int32()),
		"TEAM", fmt.Sprint("team", random.IntN(teamCount)), "USER", fmt.Sprint("u", random.IntN(agentCount)),
	).Replace(statements[random.IntN(len(statements))])
}

// startWriters runs overlapping transactions until stop is called. Some roll back, and some deadlock.
func (f *fixture) startWriters(commitCount *atomic.Int64) (stop func()) {
	const deadlockCode = "40P01"
	var isStopped atomic.Bool
	var writers sync.WaitGroup
	for seed := range uint64(6) {
		writers.Go(func() {
			for random := rand.New(rand.NewPCG(seed, 0)); !isStopped.Load(); {
				end := []string{"ROLLBACK", "COMMIT"}[min(random.IntN(10), 1)]
				_, err := f.database.Exec(f.Context(), fmt.Sprintf("BEGIN; %s; SELECT pg_sleep(%f); %s; %s",
					generateStatement(random), random.Float64()/50, generateStatement(random), end))
				if failure, ok := errors.AsType[*pgconn.PgError](err); err != nil && (!ok || failure.Code != deadlockCode) {
					f.Error(err)
					return
				} else if err == nil && end == "COMMIT" {
					commitCount.Add(1)
				}
			}
		})
	}
	return func() {
		isStopped.Store(true)
		writers.Wait()
	}
}

func TestBackfillKilledFeedersAndRebuildLeaveNoDifference(t *testing.T) {
	f := startFixture(t)
	f.executeSQL(fmt.Sprintf(`
		INSERT INTO tickets SELECT 'acme', n, 'ticket ' || n, 'open', 'u' || n %% %d, 'team' || n / 7 %% %d FROM generate_series(1, %d) AS n;
		INSERT INTO comments (org, ticket_id, body, is_private) SELECT org, id, 'comment ' || id, id %% 4 = 0 FROM tickets;
		INSERT INTO team_members SELECT DISTINCT org, team, 'auditor' FROM tickets`, agentCount, teamCount, ticketCount))
	f.executeFile("outbox.sql")
	var commitCount atomic.Int64
	stopWriters := f.startWriters(&commitCount)
	defer stopWriters()
	f.executeFile("backfill.sql")

	// Two feeders run at a time, and the older one is killed.
	killOlder, deadline := f.startFeeder(), time.Now().Add(2*time.Minute)
	killFeedersUntil := func(isDone func() bool) {
		for !isDone() {
			if t.Failed() || time.Now().After(deadline) {
				t.Fatalf("no end after %d commits", commitCount.Load())
			}
			killNewer := f.startFeeder()
			time.Sleep(150 * time.Millisecond)
			killOlder()
			killOlder = killNewer
		}
	}
	killFeedersUntil(func() bool { return commitCount.Load() > 1000 })
	_, err := f.search.CreateGeneration(t.Context(), client.CreateGenerationRequest{Name: "g2", Scheme: []byte(analysis.BenchmarkSchemeJSON)})
	f.requireNoError(err)
	killFeedersUntil(func() bool {
		_, err := f.search.CutOver(t.Context(), "g2", client.CutoverRequest{})
		return err == nil && commitCount.Load() > 2000
	})
	stopWriters()
	killOlder()

	users := []string{"auditor"}
	for i := range agentCount {
		users = append(users, fmt.Sprint("u", i))
	}
	f.requireNoDifference(users...)
	_, err = f.search.RollBack(t.Context(), client.RollbackRequest{From: "g2"})
	f.requireNoError(err)
	f.requireNoDifference(users...)
}
