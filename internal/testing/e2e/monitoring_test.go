package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

// restartWithMonitoring restarts all processes with empty JSON logs, and returns their metrics URLs.
func (f *fixture) restartWithMonitoring() (urls []string) {
	processes := f.GetProcesses()
	ports, err := localcluster.ReservePorts(len(processes))
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, ports.Release()) })
	f.killProcesses(processes...)
	for i, process := range processes {
		address := fmt.Sprint("127.0.0.1:", ports.BasePort+i)
		process.Argv = append(process.Argv, "--metrics-listen", address, "--log-format", "json", "--log-level", "debug")
		require.NoError(f.t, os.Truncate(process.LogPath, 0))
		urls = append(urls, "http://"+address+"/metrics")
	}
	f.restartProcesses(processes...)
	f.waitUntilHealthy()
	return urls
}

func scrapeMetrics(t *testing.T, urls []string) string {
	var metrics strings.Builder
	for _, url := range urls {
		reply, err := http.Get(url)
		require.NoError(t, err)
		_, err = io.Copy(&metrics, reply.Body)
		require.NoError(t, errors.Join(err, reply.Body.Close()))
	}
	return metrics.String()
}

func TestLogsAndMetricsHoldNoText(t *testing.T) {
	const secret = "zqsecret"
	f := startParallelFixture(t, localcluster.Config{RouterCount: 1, PartitionCount: 2})
	urls := f.restartWithMonitoring()
	token, _ := f.createToken(client.CreateTokenRequest{Role: client.RoleAdmin})
	f.api = client.New(f.GetRouterURLs(), token.Token)
	defer f.api.Close()

	document := client.Document{Version: 1, Title: secret, Body: secret + " text", Attributes: client.Attributes{"status": secret}, ACL: &client.ACL{Version: 1, Allow: []string{"everyone"}}}
	query := client.SearchRequest{Query: secret, User: "u1", Filter: map[string]any{"status": secret}}
	require.NoError(t, discardResult(f.api.PutDocument(f.ctx, "acme", "d1", document)))
	require.NoError(t, discardResult(f.api.AddMember(f.ctx, "acme", "agents", "user:u1", 1)))
	f.buildNewGeneration()
	require.NoError(t, errors.Join(
		discardResult(f.api.Search(f.ctx, "acme", query)),
		discardResult(f.api.Explain(f.ctx, "acme", "d1", client.ExplainRequest{Query: secret, User: "u1"})),
		discardResult(f.api.CompareGenerations(f.ctx, client.CompareRequest{Baseline: oldGeneration, Candidate: newGeneration})),
		discardResult(f.api.ReadChanges(f.ctx, client.ChangesRequest{})),
		discardResult(f.api.WriteBulk(f.ctx, []client.Operation{{Op: client.OpEraseOrg, Org: "globex", Version: 1}})),
		discardResult(f.api.WriteBulkLines(f.ctx, []byte(`{"op": "put", "body": `+secret+"}\n"))),
	))
	document.Body += " changed"
	requireCode(t, discardResult(f.api.PutDocument(f.ctx, "acme", "d1", document)), client.CodeVersionConflict)
	requireCode(t, discardResult(f.api.Search(f.ctx, "acme", client.SearchRequest{Query: secret, User: "u1", Operator: secret})), client.CodeInvalidRequest)
	f.cutOver()

	rules, err := os.ReadFile("../../../deploy/prometheus/alerts.yml")
	require.NoError(t, err)
	var metrics string
	waitUntil(t, "the metrics describe the cluster", func() error {
		metrics = scrapeMetrics(t, urls)
		for _, pattern := range append(regexp.MustCompile(`genswitch_\w+`).FindAllString(string(rules), -1),
			`genswitch_generation_state{generation="g2",state="active"} 1`, `genswitch_generation_build_progress_ratio{generation="g2"} 1`,
			`genswitch_cluster_partitions{state="healthy"} 2`, `genswitch_cluster_nodes{state="up"} 3`, `genswitch_cluster_replicas{state="leader"} 3`,
			`genswitch_searches_total{stale="(true|false)"} 1`, `genswitch_generation_search_duration_seconds_count{generation="g[12]"} 1`,
			`# TYPE genswitch_node_background_spent_bytes_total counter`,
			`genswitch_revocation_duration_seconds_count [1-9]`, `genswitch_request_failures_total{class="edit",status="409"} 1`, `genswitch_bulk_line_failures_total{op="none",status="400"} 1`,
		) {
			if !slices.Contains(backupMetricNames, pattern) && !regexp.MustCompile("(?m)^"+pattern).MatchString(metrics) {
				return fmt.Errorf("no metric matches %s", pattern)
			}
		}
		return nil
	})
	if strings.Contains(metrics, secret) || strings.Contains(metrics, "acme") {
		t.Errorf("the metrics hold text or an organization:\n%s", metrics)
	}

	// Failures reach the log statements that success does not.
	f.killProcesses(f.Nodes[0])
	require.NoError(t, discardResult(callUntilAnswered(f.ctx, func() (*client.SearchResponse, error) { return f.api.Search(f.ctx, "acme", query) })))
	f.killProcesses(f.GetProcesses()...)
	actions := map[string]string{}
	for _, process := range f.GetProcesses() {
		log, err := os.ReadFile(process.LogPath)
		require.NoError(t, err)
		for line := range strings.Lines(string(log)) {
			var entry struct {
				Message          string `json:"msg"`
				TokenID          string `json:"token_id"`
				Method, Path, Op string
				Status           int
			}
			if json.Unmarshal([]byte(line), &entry) != nil || strings.Contains(line, secret) || strings.Contains(line, token.Token) || strings.Contains(line, f.Token) {
				t.Errorf("a line of %s is not JSON, or holds text or a token: %s", process.Name, line)
			}
			if entry.Message == "admin line" {
				actions[entry.Op] = entry.TokenID
			}
			if entry.Message == "admin action" {
				actions[fmt.Sprint(entry.Method, " ", entry.Path, " ", entry.Status)] = entry.TokenID
			}
		}
	}
	if actions["POST /v1/tokens 201"] != "root" || actions["POST /v1/generations/g2/cutover 200"] != token.ID || actions["GET /v1/changes?after= 200"] != token.ID ||
		actions[client.OpEraseOrg] != token.ID {
		t.Errorf("the admin actions are %v, expected the creation of the token, and its cutover, export and erasure", actions)
	}
}
