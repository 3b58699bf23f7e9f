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

func (f *fixture) openOutbox() outbox {
	database, err := openOutbox(f.Context(), f.database.Config().ConnString(), longReadTimeout)
	f.requireNoError(err)
	f.Cleanup(database.Close)
	return database
}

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
		database := f.openOutbox()
		cursor := firstOrgCursor
		for range 3 {
			var err error
			_, cursor, _, err = database.claimEntries(t.Context(), queue{isRevocation: isRevocation}, cursor, claimLimits{allowsBackfill: true})
			require.NoError(t, err)
		}
		require.Zero(t, f.countEntries("attempt_count = 0 AND key[2] NOT IN ('org1', 'org2', 'backfill')"))
		require.Equal(t, 1, f.countEntries("is_backfill"))
	}
}

func TestBacklogLeavesSlotsToLiveEntries(t *testing.T) {
	for org, isBackfill := range map[string]bool{"globex": true, "large": false} {
		t.Run(org, func(t *testing.T) { checkBacklogLeavesSlots(t, org, isBackfill) })
	}
}

func checkBacklogLeavesSlots(t *testing.T, org string, isBackfill bool) {
	const slotCount, unclaimedCount = 4, 3 * maxBatchEntries
	f := startFixture(t)
	f.executeFile("outbox.sql")
	f.executeSQL(fmt.Sprintf(`INSERT INTO search_outbox (key, is_backfill)
		SELECT ARRAY['ticket', '%s', id::text], %t FROM generate_series(1, %d) AS id`, org, isBackfill, slotCount/2*maxBatchEntries+unclaimedCount))
	database := f.openOutbox()
	search := f.startFailingProxy(func(_ *http.Request, operation client.Operation) bool {
		if operation.Org == org {
			panic(http.ErrAbortHandler)
		}
		return false
	})
	ctx, cancel := context.WithCancel(t.Context())
	var feederLoop sync.WaitGroup
	defer feederLoop.Wait()
	defer cancel()
	// Blocking in printError keeps a batch in flight regardless of writeTimeout.
	blockBatch := func(string, ...any) { <-ctx.Done() }
	feederLoop.Go(func() {
		feeder{queue: queue{maxBatchCount: slotCount}, outbox: database, search: search, window: newSendWindow(), printError: blockBatch}.feedQueue(ctx)
	})
	const isUnclaimed = "attempt_count = 0 AND key[2] <> 'acme'"
	f.waitUntil("the backlog holds its slots", func() bool { return f.countEntries(isUnclaimed) <= unclaimedCount })
	f.executeSQL("INSERT INTO tickets VALUES ('acme', 1, 'ticket', 'open', 'ann', 'support')")
	f.waitUntil("the live entry is sent", func() bool {
		require.Equal(t, unclaimedCount, f.countEntries(isUnclaimed))
		return f.canRead("ann")
	})
}

func TestClaimSkipsOnlyTheExcludedOrganizations(t *testing.T) {
	f := startFixture(t)
	f.executeFile("outbox.sql")
	f.executeSQL("INSERT INTO search_outbox (key, is_backfill) SELECT ARRAY['ticket', 'org' || id % 5, id::text], id = 6 FROM generate_series(1, 6) AS id")
	hashes := queryRows[struct{ Hash int64 }](f, "SELECT DISTINCT hashtext(key[2]) FROM search_outbox ORDER BY 1")
	database, limits := f.openOutbox(), claimLimits{allowsBackfill: true, excludedOrgHashes: []int64{hashes[1].Hash, hashes[3].Hash}}
	cursor := firstOrgCursor
	for range 6 {
		var err error
		_, cursor, _, err = database.claimEntries(t.Context(), queue{}, cursor, limits)
		require.NoError(t, err)
	}
	require.Equal(t, 6, f.countEntries(fmt.Sprintf("(attempt_count = 0) = (id < 6 AND hashtext(key[2]) IN (%d, %d))", hashes[1].Hash, hashes[3].Hash)))
}

func TestClaimOfFewKeysIsBounded(t *testing.T) {
	f := startFixture(t)
	f.executeFile("outbox.sql")
	f.executeSQL(fmt.Sprintf("INSERT INTO search_outbox (key) SELECT ARRAY['ticket', 'acme', (id %% 2)::text] FROM generate_series(1, %d) AS id", maxClaimedEntries+10))
	database := f.openOutbox()
	for _, expectedCount := range []int{10, 0, 0} {
		_, _, _, err := database.claimEntries(t.Context(), queue{}, firstOrgCursor, claimLimits{})
		require.NoError(t, err)
		require.Equal(t, expectedCount, f.countEntries("attempt_count = 0"))
	}
}

func TestPutDeletesItsRevocationsInBoundedSteps(t *testing.T) {
	f := startFixture(t)
	f.executeFile("outbox.sql")
	f.executeSQL(fmt.Sprintf(`INSERT INTO search_outbox (key) VALUES ('{ticket,acme,1}');
		INSERT INTO search_outbox (key, revoked_version, due_time) SELECT '{ticket,acme,1}', 1, 'infinity' FROM generate_series(1, %d)`, maxDeletedRevocations+10))
	database := f.openOutbox()
	for _, expectedCount := range []int{11, 0} {
		_, err := database.deleteEntries(t.Context(), []change{{EntryIDs: []int64{1}, Version: 1}})
		require.NoError(t, err)
		require.Equal(t, expectedCount, f.countEntries("true"))
	}
}

func TestPutOutlastsALockedRevocationOfItsEdit(t *testing.T) {
	f := startFixture(t)
	f.executeFile("outbox.sql")
	f.executeSQL("INSERT INTO search_outbox (key, revoked_version, due_time) VALUES ('{ticket,acme,1}', NULL, '-infinity'), ('{ticket,acme,1}', 1, 'infinity')")
	database := f.openOutbox()
	deletion, err := f.database.Begin(t.Context())
	require.NoError(t, err)
	_, err = deletion.Exec(t.Context(), "DELETE FROM search_outbox WHERE id = 2")
	require.NoError(t, err)
	for _, expectedCount := range []int{2, 0} {
		_, err := database.deleteEntries(t.Context(), []change{{EntryIDs: []int64{1}, Version: 1}})
		_ = deletion.Rollback(t.Context()) // The second call fails.
		require.NoError(t, err)
		require.Equal(t, expectedCount, f.countEntries("true"))
	}
}

func TestCommentsInChangesFileAreNoStatements(t *testing.T) {
	f := startFixture(t)
	f.executeFile("outbox.sql")
	f.executeSQL("INSERT INTO search_outbox (key) VALUES ('{ticket,acme,1}')")
	database, file := f.openOutbox(), "-- A note;\n"+changesFile+"-- Another note;\n/* A third */ -- The last"
	for isRevocation, expectedOp := range map[bool]string{true: client.OpSetACL, false: client.OpDelete} {
		result, err := scanChange(database.QueryRow(t.Context(), getLineQuery(file, isRevocation), 1), nil)
		require.NoError(t, err)
		require.Equal(t, expectedOp, result.Op)
		var op string
		require.NoError(t, database.QueryRow(t.Context(), buildOperationQuery(getLineQuery(file, isRevocation)), 1).Scan(&op))
		require.Equal(t, expectedOp, op)
	}
}

func TestLiveEntriesPrecedeBackfillInBatch(t *testing.T) {
	f := startFixture(t)
	f.executeFile("outbox.sql")
	f.executeSQL("INSERT INTO search_outbox (key, is_backfill) VALUES ('{ticket,globex,1}', true), ('{ticket,acme,1}', false)")
	database := f.openOutbox()
	batch, _, hasBackfill, err := database.claimEntries(t.Context(), queue{}, firstOrgCursor, claimLimits{allowsBackfill: true})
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
	f.waitUntilSent("attempt_count < 2")
	require.Equal(t, 4, f.countEntries("true"))
	f.executeSQL("DELETE FROM team_members; DELETE FROM tickets")
	f.waitUntilSent("true")
}
