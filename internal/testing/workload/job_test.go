package workload

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/corpus"
	"github.com/genswitch/genswitch/internal/testing/history"
	"github.com/genswitch/genswitch/internal/testing/tail"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

func TestMain(m *testing.M) { os.Exit(testcluster.RunTests(m)) }

func TestMainJobUnderTrafficKeepsAndExercisesEveryPromise(t *testing.T) {
	testcluster.MarkLongTest(t)
	t.Run("one generator", func(t *testing.T) { checkMainJob(t, 0) })
	t.Run("three generators", func(t *testing.T) { checkMainJob(t, 2) })
}

func startGenerator(t *testing.T, token string) (address, historyPath string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	config := GeneratorConfig{Token: token, HistoryPath: filepath.Join(t.TempDir(), "history"), Logger: slog.New(slog.DiscardHandler)}
	served := make(chan error, 1)
	go func() { served <- ServeGenerator(t.Context(), listener, config) }()
	t.Cleanup(func() {
		if err := <-served; err != nil {
			t.Errorf("ServeGenerator returned %v", err)
		}
	})
	// A caller with another token is disconnected, and the generator keeps waiting.
	connection, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	_, writeErr := io.WriteString(connection, buildHandshakeMessage("other"))
	if reply, err := io.ReadAll(connection); len(reply) > 0 || errors.Join(writeErr, err, connection.Close()) != nil {
		t.Errorf("a caller with another token got %q, errors %v and %v", reply, writeErr, err)
	}
	return listener.Addr().String(), config.HistoryPath
}

func checkMainJob(t *testing.T, followerCount int) {
	config := corpus.Config{Seed: 1, DocumentCount: 1500, OrgCount: 8, MeanBytes: 1500}
	largestOrg := corpus.NewSynthetic(config).GetOrgs()[0].Name
	cluster := testcluster.Start(t, localcluster.Config{NodeCount: 3, RouterCount: 2, PartitionCount: 4, SplitOrgs: map[string]int{largestOrg: 2}})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	path := filepath.Join(t.TempDir(), "history")
	var addresses, followerPaths []string
	for range followerCount {
		address, followerPath := startGenerator(t, cluster.Token)
		addresses, followerPaths = append(addresses, address), append(followerPaths, followerPath)
	}
	w, err := New(ctx, Config{
		RouterURLs: cluster.GetRouterURLs(), Token: cluster.Token, Corpus: history.Corpus{Synthetic: &config}, Seed: 1, HistoryPath: path,
		GeneratorAddresses: addresses, ProfiledQueryShare: 1,
	})
	if err != nil {
		t.Fatal(err)
	}
	if progress, err := w.Load(ctx, LoadOptions{}); err != nil || progress.DocumentsDone != config.DocumentCount {
		t.Fatalf("load: progress %+v, error %v", progress, err)
	}
	stop := w.StartTraffic(Traffic{QueriesPerSecond: 80, EditsPerSecond: 50, PermissionChangesPerSecond: 20, ProbeShare: 1, SuspensionPeriod: 2 * time.Second})
	timings, err := w.RunMainJob(ctx, Job{
		ProbeGate: true, ServeDuration: 2 * time.Second, Stages: []history.Stage{{Orgs: []string{largestOrg}}, {Percent: 30}, {Percent: 70}},
	})
	stop()
	if err != nil {
		t.Fatal(err)
	}
	if timings.SnapshotBytes == 0 || timings.Rebuild < timings.Build+timings.Cutover {
		t.Errorf("inconsistent timings %+v", timings)
	}
	if err := w.Audit(ctx); err != nil {
		t.Fatal(err)
	}
	counters := w.GetCounters()
	if slowest := tail.BuildReport(w.TakeTailTotals()...); slowest == nil || slowest.MeanLatencyMS < slowest.MinLatencyMS {
		t.Errorf("slowest queries %+v, expected waits that add up to their latency", slowest)
	}
	report, err := w.CloseAndCheck(ctx)
	if err != nil {
		t.Fatal(err)
	}
	if report.Coverage.ReadBackCount != config.DocumentCount {
		t.Errorf("coverage is %+v, expected every document", report.Coverage)
	}
	for _, followerPath := range followerPaths {
		if own, err := history.CheckFile(followerPath); err != nil || own.GetRule(history.RuleNoEarlierRoute).CheckCount == 0 {
			t.Errorf("a follower checked no route: report %+v, error %v", own, err)
		}
	}
	var text strings.Builder
	if err := report.WriteText(&text); err != nil {
		t.Fatal(err)
	}
	if err := report.Figures.WriteText(&text); err != nil {
		t.Fatal(err)
	}
	t.Logf("timings %+v\n%s", timings, &text)
	if report.GetViolationCount() > 0 || len(report.GetUnexercisedRules()) > 0 {
		t.Errorf("%d violations; unexercised rules: %v", report.GetViolationCount(), report.GetUnexercisedRules())
	}
	if counters.Queries+counters.Edits+counters.PermissionChanges != report.Figures.RequestCount {
		t.Errorf("the counters are %+v, but the history has %d requests", counters, report.Figures.RequestCount)
	}
}
