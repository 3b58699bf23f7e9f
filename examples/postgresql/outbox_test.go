package main

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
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
			_, cursor, err = database.claimEntries(t.Context(), queue{isRevocation: isRevocation}, cursor)
			require.NoError(t, err)
		}
		require.Zero(t, f.countEntries("attempt_count = 0 AND key[2] NOT IN ('org1', 'org2', 'backfill')"))
		require.Equal(t, 1, f.countEntries("is_backfill"))
	}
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
