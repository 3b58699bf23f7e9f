package main

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
)

const stuckVersion = 9e18

var ticketKey, memberKey = []string{"ticket", "acme", "1"}, []string{"member", "acme", "support", "bob"}

// interceptingTransport is called before each request, and fails it by returning an error.
type interceptingTransport func(*http.Request) error

func (intercept interceptingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := intercept(request); err != nil {
		return nil, err
	}
	return http.DefaultTransport.RoundTrip(request)
}

func (f *fixture) repairKey(key []string, pathSuffix string, beforeRequest func() error) error {
	transport := interceptingTransport(func(request *http.Request) error {
		if strings.HasSuffix(request.URL.Path, pathSuffix) {
			return beforeRequest()
		}
		return nil
	})
	search := client.New(f.cluster.GetRouterURLs(), f.cluster.Token, client.WithHTTPClient(&http.Client{Transport: transport}), client.WithMaxAttempts(3))
	defer search.Close()
	return repairKey(f.Context(), f.openOutbox(), search, key)
}

func TestRepairKeepsAChangeJustBeforeItsBeginning(t *testing.T) {
	f := startFedFixture(t)
	_, err := f.search.AddMember(t.Context(), "acme", "support", "user:bob", stuckVersion)
	require.NoError(t, err)
	require.NoError(t, f.repairKey(memberKey, "/repairs", func() error {
		f.executeSQL("DELETE FROM team_members")
		return nil
	}))
	require.False(t, f.canRead("bob"))
	f.executeSQL("INSERT INTO team_members VALUES ('acme', 'support', 'bob')")
	f.requireNoDifference("ann", "bob")
}

func TestInterruptedRepairHidesItsDocumentUntilItIsRepeated(t *testing.T) {
	f := startFedFixture(t)
	errDisconnected := errors.New("disconnected")
	failRequest := func() error { return errDisconnected }
	for index, change := range []string{"UPDATE tickets SET requester = 'dan'", "DELETE FROM tickets"} {
		require.NoError(t, f.repairKey(ticketKey, "/repairs", failRequest), "a register that is not stuck needs no repair")
		version := stuckVersion + int64(index)
		_, err := f.search.PutDocument(t.Context(), "acme", "ticket-1", client.Document{
			Version: version, Title: "ticket", ACL: &client.ACL{Version: version, Allow: []string{"everyone"}},
		})
		require.NoError(t, err)
		require.ErrorIs(t, f.repairKey(ticketKey, "/complete", failRequest), errDisconnected)
		require.False(t, f.canRead("ann") || f.canRead("eve"))
		f.executeSQL(change)
		require.NoError(t, f.repairKey(ticketKey, "/repairs", failRequest))
		require.Equal(t, index == 0, f.canRead("dan"))
		f.requireNoDifference("ann", "bob", "dan", "eve")
	}
	f.executeSQL("INSERT INTO tickets VALUES ('acme', 1, 'ticket', 'open', 'ann', 'support')")
	f.requireNoDifference("ann", "eve")
}

func TestRepairRefusesAnInvalidKey(t *testing.T) {
	for _, key := range []string{"", "ticket acme", "ticket acme 007", "notes acme x", "member acme support", "comment acme 1"} {
		require.ErrorContains(t, repairKey(t.Context(), outbox{}, nil, strings.Fields(key)), "expected ticket ORG NUMBER", key)
	}
}
