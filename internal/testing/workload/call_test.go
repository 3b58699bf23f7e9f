package workload

import (
	"context"
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/testing/history"
)

func TestRetriesKeepTheOutcomeSound(t *testing.T) {
	unavailable := &client.Error{Status: http.StatusServiceUnavailable, Code: client.CodeUnavailable}
	overloaded := &client.Error{Status: http.StatusTooManyRequests, Code: client.CodeOverloaded}
	recorder, err := history.NewRecorder(filepath.Join(t.TempDir(), "history"), history.Header{})
	if err != nil {
		t.Fatal(err)
	}
	w := &Workload{recorder: recorder, routers: make([]*client.Client, 2)}
	for _, c := range []struct {
		name     string
		isWrite  bool
		errors   []error
		expected history.Outcome
	}{
		{"refused write", true, []error{overloaded}, history.OutcomeRefused},
		{"write that succeeds on a retry", true, []error{unavailable, nil}, history.OutcomeOK},
		{"write that is refused after an unknown outcome", true,
			append([]error{unavailable}, slices.Repeat([]error{overloaded}, maxAttempts-1)...), history.OutcomeUnknown},
		{"read that succeeds on a retry", false, []error{unavailable, nil}, history.OutcomeOK},
	} {
		var call history.Call
		var attemptTimes []history.Time
		w.runDataCall(t.Context(), &call, c.isWrite, func(context.Context, *client.Client) error {
			attemptTimes = append(attemptTimes, recorder.GetTime())
			return c.errors[len(attemptTimes)-1]
		})
		if call.Outcome != c.expected || len(attemptTimes) != len(c.errors) || call.RetryCount != len(c.errors)-1 {
			t.Errorf("%s: outcome %q after %d attempts, expected %q after %d", c.name, call.Outcome, len(attemptTimes), c.expected, len(c.errors))
		}
		if coversFirstAttempt := call.Start <= attemptTimes[0]; coversFirstAttempt != c.isWrite {
			t.Errorf("%s: the call starts at %v and its first attempt at %v", c.name, call.Start, attemptTimes[0])
		}
	}
	if err := recorder.Close(); err != nil {
		t.Fatal(err)
	}
}
