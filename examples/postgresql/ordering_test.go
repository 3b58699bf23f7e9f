package main

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
)

func TestGrantWaitsForNoLaterRevocation(t *testing.T) {
	for _, test := range []struct{ earlierRevocation, grant, laterRevocation, laterGrant, grantCondition string }{
		{
			"UPDATE comments SET body = 'redacted'", "INSERT INTO team_members VALUES ('acme', 'support', 'eve')",
			"UPDATE tickets SET subject = 'redacted' WHERE id = 2", "UPDATE team_members SET agent = agent WHERE agent = 'eve'", "key[4] = 'eve'",
		},
		{
			"DELETE FROM team_members WHERE agent = 'bob'", "UPDATE tickets SET status = 'pending' WHERE id = 1",
			"DELETE FROM team_members WHERE agent = 'dan'", "UPDATE tickets SET status = 'closed' WHERE id = 1", "key = '{ticket,acme,1}'",
		},
	} {
		t.Run(test.grant, func(t *testing.T) {
			for _, isChangedAgain := range []bool{false, true} {
				f := startFedFixture(t)
				f.executeSQL("INSERT INTO tickets VALUES ('acme', 2, 'ticket', 'open', 'ann', 'support'); INSERT INTO team_members VALUES ('acme', 'support', 'dan')")
				f.drainOutbox()
				waitUntilPostponed := func() {
					f.waitUntil("the grant waits", func() bool {
						return f.countEntries(test.grantCondition+" AND (key, waiting_version) IN (SELECT key, version FROM search_versions)") > 0
					})
				}
				f.executeSQL(test.grant + "; " + test.earlierRevocation)
				stop := f.runFeeders(f.startFailingProxy(func(*http.Request, client.Operation) bool { return true }))
				waitUntilPostponed()
				stop()

				if f.executeSQL(test.laterRevocation); isChangedAgain {
					f.executeSQL(test.laterGrant)
					// Only the entry that has waited remains, and it would send the new version.
					f.executeSQL("DELETE FROM search_outbox WHERE waiting_version IS NULL AND key[3] <> '2' AND key[4] IS DISTINCT FROM 'dan'")
				}
				f.executeSQL("UPDATE search_outbox SET due_time = now() WHERE attempt_count > 0")
				stop = f.runFeeders(f.startFailingProxy(func(_ *http.Request, operation client.Operation) bool {
					return operation.ID == "ticket-2" || operation.Principal == "user:dan"
				}))
				if isChangedAgain {
					waitUntilPostponed()
				} else {
					f.waitUntilSent(test.grantCondition)
				}
				stop()
			}
		})
	}
}

func TestEditThatCannotBeSentHidesItsDocumentAndBlocksNoMember(t *testing.T) {
	f := startFedFixture(t, "TEMPLATE template0 ENCODING 'WIN1251' LOCALE 'C'")
	// WIN1251 does not assign the byte 0x98.
	f.executeSQL(`UPDATE comments SET body = E'\x98'; INSERT INTO team_members VALUES ('acme', 'support', 'eve')`)
	defer f.runFeeders(f.search)()
	f.waitUntilSent("key[1] = 'member'")
	require.False(t, f.canRead("eve"))
}

func TestSupersededEditBlocksNoMember(t *testing.T) {
	f := startFedFixture(t)
	_, err := f.search.WriteBulkLines(t.Context(), []byte(`{"op":"put","org":"acme","id":"ticket-1","version":9000000000000000000}`))
	require.NoError(t, err)
	f.executeSQL("UPDATE comments SET body = 'redacted'; INSERT INTO team_members VALUES ('acme', 'support', 'eve')")
	defer f.runFeeders(f.search)()
	f.waitUntilSent("key[1] = 'member'")
	require.Equal(t, 1, f.countEntries("true"))
}

func TestEditThatWaitedOvertakesRepeatedFailures(t *testing.T) {
	f := startFedFixture(t)
	lastQueue := queues[len(queues)-1]
	f.executeSQL(fmt.Sprintf("INSERT INTO search_outbox (key, attempt_count) SELECT ARRAY['ticket', 'globex' || id %% %d, id::text], %d FROM generate_series(1, %d) AS id",
		lastQueue.maxBatchCount+1, lastQueue.attemptCount, (lastQueue.maxBatchCount+1)*maxBatchEntries))
	var hasEditWaited atomic.Bool
	defer f.runFeeders(f.startFailingProxy(func(request *http.Request, operation client.Operation) bool {
		if operation.Org != "acme" {
			<-request.Context().Done()
		}
		return operation.Org != "acme" || !hasEditWaited.Load()
	}))()
	isLastBatchQueued := func() bool { return f.countEntries("key[2] <> 'acme' AND due_time = '-infinity'") == maxBatchEntries }
	f.waitUntil("failing entries fill their queue", isLastBatchQueued)
	f.executeSQL("DELETE FROM team_members; UPDATE comments SET body = 'redacted'")
	f.waitUntil("the edit waits", func() bool { return f.countEntries("waiting_version IS NOT NULL") > 0 })
	f.executeSQL("UPDATE search_outbox SET waiting_version = NULL WHERE key[2] = 'acme'")
	f.waitUntil("the edit waits again", func() bool { return f.countEntries("waiting_version IS NOT NULL") > 0 })
	hasEditWaited.Store(true)
	f.waitUntilSent("key = '{ticket,acme,1}'")
	require.True(t, isLastBatchQueued(), "the edit was sent only after a failing batch had ended")
}
