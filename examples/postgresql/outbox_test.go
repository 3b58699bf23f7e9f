package main

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
)

func TestBacklogDelaysNoOtherOrganization(t *testing.T) {
	const backlogCount = 4 * maxBatchEntries
	for _, isRevocation := range []bool{false, true} {
		f := startFixture(t)
		f.executeFile("outbox.sql")
		f.executeSQL(fmt.Sprintf(`
			INSERT INTO search_outbox (key, is_backfill) VALUES ('{ticket,backfill,1}', true);
			INSERT INTO search_outbox (key, revoked_version)
			SELECT ARRAY['ticket', 'org' || org, id::text], CASE WHEN %t THEN 1 END
			FROM generate_series(1, 9) AS org, generate_series(1, CASE WHEN org <= 2 THEN %d ELSE 1 END) AS id ORDER BY org`, isRevocation, backlogCount))
		database, err := openOutbox(t.Context(), f.database.Config().ConnString())
		require.NoError(t, err)
		t.Cleanup(database.Close)
		cursor := firstOrgCursor
		for range 3 {
			_, cursor, _, err = database.claimEntries(t.Context(), queue{isRevocation: isRevocation}, cursor, true)
			require.NoError(t, err)
		}
		require.Zero(t, f.countEntries("attempt_count = 0 AND key[2] NOT IN ('org1', 'org2', 'backfill')"))
		require.Equal(t, 1, f.countEntries("is_backfill"))
	}
}

func TestBackfillLeavesSlotsToLiveEntries(t *testing.T) {
	f := startFixture(t)
	f.executeFile("outbox.sql")
	f.executeSQL(fmt.Sprintf(`INSERT INTO search_outbox (key, is_backfill)
		SELECT ARRAY['ticket', 'globex', id::text], true FROM generate_series(1, %d) AS id`, (maxBackfillBatchCount+1)*maxBatchEntries))
	database, err := openOutbox(t.Context(), f.database.Config().ConnString())
	require.NoError(t, err)
	t.Cleanup(database.Close)
	search := f.startFailingProxy(func(_ *http.Request, operation client.Operation) bool {
		if operation.Org == "globex" {
			panic(http.ErrAbortHandler)
		}
		return false
	})
	ctx, cancel := context.WithCancel(t.Context())
	var feederLoop sync.WaitGroup
	defer feederLoop.Wait()
	defer cancel()
	// Blocking in printError keeps a backfill batch in flight regardless of writeTimeout.
	blockBatch := func(string, ...any) { <-ctx.Done() }
	feederLoop.Go(func() {
		feeder{queue: queue{maxBatchCount: maxBackfillBatchCount + 1}, outbox: database, search: search, printError: blockBatch}.feedQueue(ctx)
	})
	f.waitUntil("the backfill holds its slots", func() bool { return f.countEntries("is_backfill") <= maxBatchEntries })
	f.executeSQL("INSERT INTO tickets VALUES ('acme', 1, 'ticket', 'open', 'ann', 'support')")
	f.waitUntil("the live entry is sent", func() bool {
		require.Equal(t, maxBatchEntries, f.countEntries("is_backfill"))
		return f.canRead("ann")
	})
}

func TestLiveEntriesPrecedeBackfillInBatch(t *testing.T) {
	f := startFixture(t)
	f.executeFile("outbox.sql")
	f.executeSQL("INSERT INTO search_outbox (key, is_backfill) VALUES ('{ticket,globex,1}', true), ('{ticket,acme,1}', false)")
	database, err := openOutbox(t.Context(), f.database.Config().ConnString())
	require.NoError(t, err)
	t.Cleanup(database.Close)
	batch, _, hasBackfill, err := database.claimEntries(t.Context(), queue{}, firstOrgCursor, true)
	require.NoError(t, err)
	require.True(t, hasBackfill)
	require.Equal(t, [][]int64{{2}, {1}}, batch)
}

func TestInvalidKeyLeavesTheOutboxWithItsRow(t *testing.T) {
	f := startFedFixture(t, "TEMPLATE template0 ENCODING 'WIN1251' LOCALE 'C'")
	// WIN1251 does not assign the byte 0x98.
	f.executeSQL(`INSERT INTO team_members VALUES ('acme', 'support', ''), ('acme', 'support', E'\x98');
		INSERT INTO tickets VALUES ('', 1, 'ticket', 'open', 'ann', 'support'), (E'\x98', 1, 'ticket', 'open', 'ann', 'support')`)
	defer f.runFeeders(f.search)()
	f.waitUntilSent("key[1] = 'notes'")
	require.Equal(t, 4, f.countEntries("true"))
	f.executeSQL("DELETE FROM team_members; DELETE FROM tickets")
	f.waitUntilSent("true")
}
