package client

import (
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestAttemptsOfACommandShareItsIdentity(t *testing.T) {
	headers := make(chan http.Header, 2)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(api.SequenceHeader, "7")
		if request.Method != http.MethodGet {
			if headers <- request.Header; len(headers) == 1 {
				writer.WriteHeader(http.StatusServiceUnavailable)
			}
		}
		_, _ = writer.Write([]byte("{}"))
	}))
	defer server.Close()
	c, ctx, usedIDs := New([]string{server.URL}, "token"), WithRequestID(t.Context(), "shared"), []string{"", "shared"}
	checkAttempts := func(_ any, err error) {
		t.Helper()
		require.NoError(t, err)
		first, second := <-headers, <-headers
		require.Equal(t, first, second)
		require.Equal(t, "7", first.Get(api.SequenceHeader))
		require.NotContains(t, usedIDs, first.Get(api.RequestIDHeader))
		usedIDs = append(usedIDs, first.Get(api.RequestIDHeader))
	}
	checkAttempts(c.CreateGeneration(ctx, CreateGenerationRequest{Name: "g2"}))
	checkAttempts(c.PauseGeneration(ctx, "g2"))
	checkAttempts(c.ResumeGeneration(ctx, "g2"))
	checkAttempts(c.CutOver(ctx, "g2", CutoverRequest{IfEpoch: new(uint64(1))}))
	checkAttempts(c.RollBack(ctx, RollbackRequest{From: "g2"}))
	checkAttempts(nil, c.DropGeneration(ctx, "g2", true))
	checkAttempts(c.StartDrain(ctx, "0a"))
	checkAttempts(c.CancelDrain(ctx, "0a"))
}

func TestRollbackKeepsItsSequenceAcrossEpochs(t *testing.T) {
	var readCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		response := "{}"
		if request.Method == http.MethodGet {
			epoch := strconv.FormatInt(min(readCount.Add(1), 2), 10)
			writer.Header().Set(api.SequenceHeader, epoch)
			response = `{"epoch":` + epoch + "}"
		} else if request.Header.Get(api.SequenceHeader) == "1" {
			writer.WriteHeader(http.StatusConflict)
			response = `{"code":"epoch_conflict"}`
		}
		_, _ = writer.Write([]byte(response))
	}))
	defer server.Close()
	_, err := New([]string{server.URL}, "token").RollBack(t.Context(), RollbackRequest{From: "g2"})
	require.True(t, HasCode(err, CodeEpochConflict), err)
}

func TestWaitEndsWithACanceledDrain(t *testing.T) {
	c := newScriptedClient(t, `200 {}`, `202 {"id":"0a","state":"draining"}`, `200 {"id":"0a","state":"active"}`)
	_, err := c.DrainNode(t.Context(), "0a", nil)
	require.ErrorIs(t, err, ErrDrainCanceled)
}

func TestGateTimesOutOnlyOnAnUnreadyRouter(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		var isPaused atomic.Bool
		transport := handlerTransport(func(request *http.Request) string {
			if isPaused.Load() {
				return ""
			} else if request.Method == http.MethodPost {
				time.Sleep(10 * defaultAttemptTimeout)
			}
			return "{}"
		})
		c := New([]string{"http://a"}, "token", WithoutRetries(), WithHTTPClient(&http.Client{Transport: transport}))
		_, err := c.CutOver(t.Context(), "g2", CutoverRequest{})
		require.NoError(t, err)
		_, err = c.VerifyGeneration(t.Context(), "g2")
		require.NoError(t, err)
		_, err = c.SplitOrg(t.Context(), "acme", 2)
		require.NoError(t, err)
		isPaused.Store(true)
		_, err = c.VerifyGeneration(t.Context(), "g2")
		require.True(t, IsOutcomeUnknown(err), err)
		time.Sleep(probeTimeout) // The last probe ends.
	})
}
