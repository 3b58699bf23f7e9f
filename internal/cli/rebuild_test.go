package cli

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
)

// startRebuildRouter creates g2 with the ID 2, which advances the epoch from 4 to 5, and then reports readyID for it.
// The first cutover fails its gate. The result receives the body of each cutover.
func startRebuildRouter(t *testing.T, readyID int) <-chan string {
	var createCount atomic.Int64
	cutovers := make(chan string, 2)
	startMockRouter(t, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		response := `{"passed": true}`
		switch request.Method + " " + request.URL.Path {
		case "GET /v1/route":
			response = fmt.Sprintf(`{"epoch": %d}`, 4+createCount.Load())
		case "POST /v1/generations":
			createCount.Add(1)
			response = `{"id": 2, "name": "g2", "state": "building"}`
		case "GET /v1/generations/g2":
			response = fmt.Sprintf(`{"id": %d, "name": "g2", "state": "ready"}`, readyID)
		case "POST /v1/generations/g2/cutover":
			if cutovers <- strings.TrimSpace(string(body)); len(cutovers) == 1 {
				writer.WriteHeader(http.StatusConflict)
				response = `{"code": "gate_failed", "checks": [{"name": "lag"}]}`
			}
		}
		_, _ = io.WriteString(writer, response)
	})
	return cutovers
}

func TestRebuildRepeatsItsCutoverWithTheInitialPreconditions(t *testing.T) {
	cutovers := startRebuildRouter(t, 2)
	code, _, errorOutput := runArguments(t, "rebuild --scheme english --cutover", "")
	require.Equal(t, exitSuccess, code, errorOutput)
	require.Len(t, cutovers, 2)
	for range 2 {
		require.JSONEq(t, `{"if_epoch": 4, "if_id": 2}`, <-cutovers)
	}
}

func TestRebuildRefusesASuccessorWithItsName(t *testing.T) {
	cutovers := startRebuildRouter(t, 3)
	code, _, errorOutput := runArguments(t, "rebuild --scheme english --cutover", "")
	require.Equal(t, exitRefused, code, errorOutput)
	require.Empty(t, cutovers)
}

func TestRebuildEndsOnceItsPendingCutoverIsCanceled(t *testing.T) {
	startMockRouter(t, func(writer http.ResponseWriter, request *http.Request) {
		response := `{"id": 2, "name": "g2", "state": "building"}`
		switch request.URL.RequestURI() {
		case "/v1/route":
			writer.Header().Set(api.SequenceHeader, "7")
		case "/v1/generations/g2?cutover_sequence=7":
			writer.Header().Set(api.SequenceHeader, "8")
		case "/v1/generations/g2?cutover_sequence=8":
			writer.WriteHeader(http.StatusConflict)
			response = `{"code": "epoch_conflict"}`
		case "/v1/generations/g2":
			writer.WriteHeader(http.StatusBadRequest)
		}
		_, _ = io.WriteString(writer, response)
	})
	code, _, errorOutput := runArguments(t, "rebuild --scheme english --cutover", "")
	require.Equal(t, exitRefused, code, errorOutput)
	require.Contains(t, errorOutput, "the cutover to g2 is canceled")
}

func TestRebuildAnnouncesItsCutoverDuringItsComparison(t *testing.T) {
	polls := make(chan struct{})
	startMockRouter(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/compare" {
			select {
			case <-polls:
			case <-time.After(30 * time.Second):
				t.Error("no poll has arrived during the comparison")
			}
		} else if request.URL.Query().Has("cutover_sequence") {
			select {
			case polls <- struct{}{}:
			default:
			}
		}
		_, _ = io.WriteString(writer, `{"id": 2, "name": "g2", "state": "ready", "passed": true}`)
	})
	path := filepath.Join(t.TempDir(), "judged.ndjson")
	require.NoError(t, os.WriteFile(path, []byte(`{"org": "o", "user": "u", "query": "q", "judgments": {"d": 1}}`), 0o600))
	code, _, errorOutput := runArguments(t, "rebuild --scheme english --cutover --judgments "+path, "")
	require.Equal(t, exitSuccess, code, errorOutput)
}

func TestRebuildRefusesTheGateOfASuccessor(t *testing.T) {
	var gateCount atomic.Int64
	startMockRouter(t, func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/verify") {
			gateCount.Add(1)
		}
		_, _ = fmt.Fprintf(writer, `{"id": %d, "name": "g2", "state": "ready", "passed": true}`, 2+gateCount.Load())
	})
	code, _, errorOutput := runArguments(t, "rebuild --scheme english", "")
	require.Equal(t, exitRefused, code, errorOutput)
	require.Contains(t, errorOutput, "was dropped")
}

func TestRebuildAnnouncesItsFirstSequenceAfterTheGate(t *testing.T) {
	var sequence atomic.Int64
	queries := make(chan string, 4)
	startMockRouter(t, func(writer http.ResponseWriter, request *http.Request) {
		switch request.URL.Path {
		case "/v1/generations":
			sequence.Add(1)
		case "/v1/generations/g2":
			queries <- request.URL.RawQuery
		}
		writer.Header().Set(api.SequenceHeader, fmt.Sprint(sequence.Load()))
		_, _ = io.WriteString(writer, `{"id": 2, "name": "g2", "state": "ready", "passed": true}`)
	})
	code, _, errorOutput := runArguments(t, "rebuild --scheme english --cutover", "")
	require.Equal(t, exitSuccess, code, errorOutput)
	require.Equal(t, "cutover_sequence=0", <-queries)
	require.Equal(t, "cutover_sequence=2", <-queries, "the poll after the gate has the sequence of the first response")
}

// observingWriter passes each write to the function.
type observingWriter func(text string)

func (observeText observingWriter) Write(data []byte) (int, error) {
	observeText(string(data))
	return len(data), nil
}

func TestRebuildAnnouncesItsCutoverBeforeItsFirstMessage(t *testing.T) {
	var isAnnounced atomic.Bool
	startMockRouter(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("cutover_sequence") {
			isAnnounced.Store(true)
		}
		_, _ = io.WriteString(writer, `{"id": 2, "name": "g2", "state": "ready", "passed": true}`)
	})
	errorOutput := observingWriter(func(text string) { require.True(t, isAnnounced.Load(), text) })
	require.Equal(t, exitSuccess, Run(t.Context(), strings.Fields("rebuild --scheme english --cutover"), strings.NewReader(""), io.Discard, errorOutput))
}

func TestMinNDCGIsAConditionOfTheCutover(t *testing.T) {
	for relevance, expectedCode := range map[string]int{
		`{"query_count": 1, "candidate": {"ndcg_at_10": 0.6}}`:                   exitSuccess,
		`{"query_count": 1, "candidate": {"ndcg_at_10": 0.59}}`:                  exitFailure,
		`{"query_count": 1, "skipped_count": 1, "candidate": {"ndcg_at_10": 1}}`: exitFailure,
	} {
		var hasCutOver atomic.Bool
		comparisons := make(chan []byte, 1)
		startMockRouter(t, func(writer http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			if strings.HasSuffix(request.URL.Path, "/cutover") {
				hasCutOver.Store(true)
			} else if request.URL.Path == "/v1/compare" {
				comparisons <- body
			}
			_, _ = fmt.Fprintf(writer, `{"id": 2, "name": "g2", "state": "ready", "active": "g1", "passed": true, "relevance": %s}`, relevance)
		})
		code, _, errorOutput := runArguments(t, "rebuild --scheme english --cutover --judgments - --query-org acme --query-user ann --min-ndcg 0.6",
			`{"query": "vpn", "judgments": {"t-1": 2}}`+"\n"+`{"query": "unjudged"}`)
		require.Equal(t, expectedCode, code, errorOutput)
		require.Equal(t, expectedCode == exitSuccess, hasCutOver.Load())
		require.JSONEq(t, `{"baseline": "g1", "candidate": "g2", "queries": [{"org": "acme", "user": "ann", "query": "vpn", "judgments": {"t-1": 2}}]}`, string(<-comparisons))
	}
}
