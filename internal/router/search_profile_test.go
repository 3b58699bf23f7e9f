package router

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestEveryResponseHasARequestID(t *testing.T) {
	f := startAccessFixture(t)
	usedIDs := []string{""}
	for _, target := range []string{"GET /healthz", "GET /healthz", "GET /console/", "GET /unknown", "POST /v1/orgs/org/search"} {
		reply, _ := f.sendRequest(target, nil)
		require.NotContains(t, usedIDs, reply.Header.Get(api.RequestIDHeader), target)
		usedIDs = append(usedIDs, reply.Header.Get(api.RequestIDHeader))
	}
	_, err := f.client.Search(client.WithRequestID(t.Context(), "page-17"), "org", client.SearchRequest{})
	var refusal *client.Error
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, "page-17", refusal.RequestID)
}

func TestOnlyAnAdminOfAllOrganizationsGetsAProfile(t *testing.T) {
	f := startAccessFixture(t)
	for _, caller := range []string{"user", "search", "org_search", "org_admin"} {
		f.useClaims(claimsByCaller[caller])
		f.expectProblem("POST /v1/orgs/org/search", strings.NewReader(`{"query":"q","user":"u1","profile":true}`), 403, "profile is true")
	}
}

type slowSearchLine struct {
	RequestID    string `json:"request_id"`
	Org, Outcome string
	OmittedCount int `json:"omitted_searches"`
	Profile      api.SearchProfile
}

func takeSlowSearchLines(t *testing.T, log *bytes.Buffer) (lines []slowSearchLine) {
	for decoder := json.NewDecoder(log); decoder.More(); {
		lines = append(lines, slowSearchLine{})
		require.NoError(t, decoder.Decode(&lines[len(lines)-1]))
	}
	return lines
}

func TestSlowSearchIsLoggedWithoutItsText(t *testing.T) {
	for expectedOutcome, scoringErr := range map[string]error{"ok": nil, "invalid_request": apierror.New(apierror.InvalidRequest, "secret detail")} {
		model := newSearchModel()
		model.afterScoring = func(uint32, *pb.SearchResponse) error { return scoringErr }
		f := startFixture(t, &model.fakeNode)
		var log bytes.Buffer
		f.server.slowSearches = newSlowSearchLog(slog.New(slog.NewJSONHandler(&log, nil)), time.Nanosecond)
		request := httptest.NewRequestWithContext(t.Context(), "POST", "/v1/orgs/split/search", strings.NewReader(`{"query":"secret","user":"secret","filter":{"secret":"secret"}}`))
		request.Header.Set("Authorization", "Bearer "+f.token)
		reply := httptest.NewRecorder()
		f.server.ServeHTTP(reply, request)

		require.NotContains(t, reply.Body.String(), "profile")
		require.NotContains(t, log.String(), "secret")
		lines := takeSlowSearchLines(t, &log)
		require.Len(t, lines, 1)
		require.Equal(t, slowSearchLine{reply.Header().Get(api.RequestIDHeader), splitOrg, expectedOutcome, 0, lines[0].Profile}, lines[0])
		// The router guesses the wrong generation, so it repeats the first round.
		require.Equal(t, api.RoundScore, lines[0].Profile.Rounds[2].Name)
	}
}

func TestSlowSearchLogIsRateLimited(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		var log bytes.Buffer
		slowSearches := newSlowSearchLog(slog.New(slog.NewJSONHandler(&log, nil)), time.Second)
		finishSearches := func(duration time.Duration) []slowSearchLine {
			for range 100 {
				if slowSearches.admitLine(duration) {
					slowSearches.writeLine("org", "g1", api.SearchProfile{RequestID: strings.Repeat("x", 1000)}, nil)
				}
			}
			return takeSlowSearchLines(t, &log)
		}
		require.Empty(t, finishSearches(time.Second-1))
		require.Len(t, finishSearches(time.Second), slowSearchLineBurst)
		time.Sleep(time.Second)
		lines := finishSearches(time.Second)
		require.Len(t, lines, 1)
		require.Equal(t, 100-slowSearchLineBurst, lines[0].OmittedCount)
		require.Len(t, lines[0].RequestID, 128)
		require.False(t, newSlowSearchLog(nil, 0).admitLine(time.Hour))
	})
}
