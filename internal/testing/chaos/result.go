package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/history"
)

const crashReportBytes = 2048

// repairMessages are the log messages that show which repair mechanisms a run reached.
var repairMessages = map[string]string{
	"snapshot_restored": "restored snapshot",
	"replica_proven":    "replica is proven",
	"identity_replaced": "rejoining under a new identity",
	"segment_reindexed": "index failure",
	"text_fetched":      "fetched an unreadable text",
	"segment_deleted":   "damaged segment file",
}

// defectMarkers start the Go runtime's reports, and the messages that no injected fault explains.
var defectMarkers = []string{
	"WARNING: DATA RACE", "\npanic: ", "\nfatal error: ", "the catalog differs from the store", "the replica has diverged",
	"the digests of the replicas' registers differ",
}

// damagePattern matches a node's report of corrupt data. The node repairs that by itself, so only its log shows
// a defect that corrupts data on a node whose files no fault has damaged.
var damagePattern = regexp.MustCompile(`level=ERROR .*(corrupt|checksum).*`)

// Result is the outcome of one run.
type Result struct {
	Seed      uint64  `json:"seed"`
	NodeCount int     `json:"node_count"`
	Seconds   float64 `json:"seconds"`
	// Failures are the reasons for failing other than violations, such as a missing recovery.
	Failures []string `json:"failures,omitempty"`
	// Report is nil if the run failed before it recorded anything.
	Report       *history.Report `json:"report,omitempty"`
	FaultCounts  map[string]int  `json:"fault_counts"`
	RepairCounts map[string]int  `json:"repair_counts"`
	// Directory holds the history, the logs and the data, if they were kept.
	Directory string `json:"directory,omitempty"`
}

func (r *Result) addFailure(err error) {
	if err != nil {
		r.Failures = append(r.Failures, err.Error())
	}
}

// IsPassed reports whether the run completed without a failure or a violation.
func (r *Result) IsPassed() bool { return len(r.Failures) == 0 && r.Report.GetViolationCount() == 0 }

// scanLogs counts repairs, and returns the reports of defects, even of a process that was about to be killed.
func (r *Result) scanLogs(clusterDirectory string, isNodeDamaged func(logPath string) bool) error {
	r.RepairCounts = map[string]int{}
	paths, err := localcluster.ListLogFiles(clusterDirectory)
	for _, path := range paths {
		content, readErr := os.ReadFile(path)
		err = errors.Join(err, readErr)
		for name, message := range repairMessages {
			r.RepairCounts[name] += bytes.Count(content, []byte(message))
		}
		if report := damagePattern.Find(content); report != nil && !isNodeDamaged(path) {
			err = errors.Join(err, fmt.Errorf("%s: %s", path, report))
		}
		for _, marker := range defectMarkers {
			if start := bytes.Index(content, []byte(marker)); start >= 0 {
				err = errors.Join(err, fmt.Errorf("%s: %s", path, content[start:min(len(content), start+crashReportBytes)]))
			}
		}
	}
	return err
}

// FormatText returns the verdict in one line, followed by the reasons for a failure.
func (r *Result) FormatText() string {
	verdict := "passed"
	if !r.IsPassed() {
		verdict = "FAILED"
	}
	lines := []string{fmt.Sprintf("seed %d %s in %.0f s on %d nodes: %s", r.Seed, verdict, r.Seconds, r.NodeCount, formatCounts(r.FaultCounts))}
	lines = append(lines, r.Failures...)
	if r.Report != nil {
		for _, rule := range r.Report.Rules {
			if rule.ViolationCount > 0 {
				lines = append(lines, fmt.Sprintf("%d violations of %s, first: %s", rule.ViolationCount, rule.Rule, rule.Examples[0]))
			}
		}
	}
	if r.Directory != "" {
		lines = append(lines, "kept "+r.Directory)
	}
	return strings.ReplaceAll(strings.Join(lines, "\n"), "\n", "\n    ")
}

func formatCounts(counts map[string]int) string {
	var items []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		items = append(items, fmt.Sprintf("%s=%d", name, counts[name]))
	}
	return strings.Join(items, " ")
}

// Summary sums the results of several runs.
type Summary struct {
	RunCount     int                  `json:"run_count"`
	FailedSeeds  []uint64             `json:"failed_seeds"`
	Rules        []history.RuleReport `json:"rules"`
	FaultCounts  map[string]int       `json:"fault_counts"`
	RepairCounts map[string]int       `json:"repair_counts"`
	Results      []*Result            `json:"results"`
}

func (s *Summary) addResult(result *Result) {
	s.RunCount++
	s.Results = append(s.Results, result)
	if !result.IsPassed() {
		s.FailedSeeds = append(s.FailedSeeds, result.Seed)
	}
	for name, count := range result.FaultCounts {
		s.FaultCounts[name] += count
	}
	for name, count := range result.RepairCounts {
		s.RepairCounts[name] += count
	}
	if result.Report == nil {
		return
	}
	// Every report lists the same rules in the same order.
	for i, rule := range result.Report.Rules {
		if i == len(s.Rules) {
			s.Rules = append(s.Rules, history.RuleReport{Rule: rule.Rule, Promise: rule.Promise})
		}
		s.Rules[i].CheckCount += rule.CheckCount
		s.Rules[i].ViolationCount += rule.ViolationCount
	}
}

// WriteText writes the totals of checks, faults and repairs.
func (s *Summary) WriteText(w io.Writer) error {
	if err := (&history.Report{Rules: s.Rules}).WriteText(w); err != nil {
		return err
	}
	_, err := fmt.Fprintf(w, "\nFaults: %s\nRepairs: %s\n%d of %d runs passed.\n",
		formatCounts(s.FaultCounts), formatCounts(s.RepairCounts), s.RunCount-len(s.FailedSeeds), s.RunCount)
	return err
}

// Campaign is a range of consecutive seeds.
type Campaign struct {
	FirstSeed   uint64
	RunCount    int
	Parallelism int
	Kinds       []*Kind
	// OnResult is called after each run, never concurrently.
	OnResult func(*Result)
}

// RunCampaign runs every seed, even after a failure. Runs that ctx interrupts are left out.
func RunCampaign(ctx context.Context, config Config, campaign Campaign) *Summary {
	summary := &Summary{FailedSeeds: []uint64{}, FaultCounts: map[string]int{}, RepairCounts: map[string]int{}}
	var mutex sync.Mutex
	var runs errgroup.Group
	runs.SetLimit(campaign.Parallelism)
	for index := 0; index < campaign.RunCount && ctx.Err() == nil; index++ {
		runs.Go(func() error {
			result := RunSchedule(ctx, config, DrawSchedule(campaign.FirstSeed+uint64(index), campaign.Kinds))
			mutex.Lock()
			defer mutex.Unlock()
			if ctx.Err() == nil {
				summary.addResult(result)
				campaign.OnResult(result)
			}
			return nil
		})
	}
	_ = runs.Wait() // Failures are in the results.
	slices.Sort(summary.FailedSeeds)
	return summary
}
