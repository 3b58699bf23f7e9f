package workload

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/genswitch/genswitch/internal/corpus"
	"github.com/genswitch/genswitch/internal/history"
	"github.com/genswitch/genswitch/internal/localcluster"
	"github.com/genswitch/genswitch/internal/testcluster"
)

func TestMain(m *testing.M) { os.Exit(testcluster.RunTests(m)) }

func TestMainJobUnderTrafficKeepsAndExercisesEveryPromise(t *testing.T) {
	config := corpus.Config{Seed: 1, DocumentCount: 1500, OrgCount: 8, MeanBytes: 1500}
	largestOrg := corpus.NewSynthetic(config).GetOrgs()[0].Name
	cluster := testcluster.Start(t, localcluster.Config{NodeCount: 3, RouterCount: 2, PartitionCount: 4, SplitOrgs: map[string]int{largestOrg: 2}})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	path := filepath.Join(t.TempDir(), "history")
	w, err := New(ctx, Config{RouterURLs: cluster.GetRouterURLs(), Token: cluster.Token, Corpus: history.Corpus{Synthetic: &config}, Seed: 1, HistoryPath: path})
	if err != nil {
		t.Fatal(err)
	}
	if progress, err := w.Load(ctx, LoadOptions{}); err != nil || progress.DocumentsDone != config.DocumentCount {
		t.Fatalf("load: progress %+v, error %v", progress, err)
	}
	stop := w.StartTraffic(Traffic{QueriesPerSecond: 80, EditsPerSecond: 50, PermissionChangesPerSecond: 20, ProbeShare: 1, StillPeriod: 2 * time.Second})
	timings, err := w.RunMainJob(ctx, Job{ProbeGate: true, ServeDuration: 2 * time.Second})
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
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}

	report, err := history.CheckFile(path)
	if err != nil {
		t.Fatal(err)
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
	if counters := w.GetCounters(); counters.Queries+counters.Edits+counters.PermissionChanges != report.Figures.RequestCount {
		t.Errorf("the counters are %+v, but the history has %d requests", counters, report.Figures.RequestCount)
	}
}
