package bench

import (
	"context"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/genswitch/genswitch/internal/history"
)

const (
	revocationLatencyLimit  = time.Second
	revocationLatencyTarget = 25 * time.Millisecond
)

// StressResult is the common part of the runs that put overload or faults on top of live traffic.
type StressResult struct {
	// Profile is what ran, after overrides and scaling.
	Profile Profile         `json:"profile"`
	Seed    uint64          `json:"seed"`
	Guards  []Guard         `json:"guards"`
	Report  *history.Report `json:"report"`
}

// GetReport returns the verdict on the promises.
func (r *StressResult) GetReport() *history.Report { return r.Report }

// runUnderTraffic loads the corpus, calls stress under live traffic, and checks the history.
func (r *StressResult) runUnderTraffic(ctx context.Context, config Config, probeShare float64, stress func(context.Context, *environment) error) error {
	cores, err := config.planCores()
	if err != nil {
		return err
	}
	if len(cores.clusterCPUs) > 0 {
		config.Profile.CoreCount = len(cores.clusterCPUs)
	}
	r.Profile, r.Seed = config.Profile, config.Seed
	return runInEnvironment(ctx, config, cores, func(ctx context.Context, e *environment) error {
		if err := cores.pinLoadGenerator(); err != nil {
			return err
		}
		if _, err := e.loadCorpus(ctx); err != nil {
			return err
		}
		traffic := config.Profile.getLiveTraffic()
		traffic.ProbeShare = probeShare
		stopTraffic := e.startTraffic(ctx, traffic)
		err := stress(ctx, e)
		stopTraffic()
		if err == nil {
			r.Report, err = e.checkHistory(ctx)
		}
		return err
	})
}

func (r *StressResult) addGuards(guards ...Guard) {
	r.Guards = append(r.Guards, judgeGuards(guards)...)
}

// writeText writes the verdict on each promise, the phases, details and the guards.
func (r *StressResult) writeText(w io.Writer, phases []history.PhaseFigures, details string) error {
	if err := writeReport(w, r.Report); err != nil {
		return err
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	if _, err := fmt.Fprintf(table, "\n%s\n%s\n%s\nSeed %d, %d cores\n", formatPhases(phases), details, formatGuards(r.Guards), r.Seed, r.Profile.CoreCount); err != nil {
		return err
	}
	return table.Flush()
}

func newShareGuard(name, description string, count, totalCount int64, limitPercent, targetPercent float64) Guard {
	return Guard{Name: name, Description: description, Unit: "%", Value: 100 * float64(count) / float64(max(totalCount, 1)),
		Limit: &limitPercent, Target: targetPercent, SampleCount: totalCount}
}

// newRevocationGuards requires that revocations were acknowledged, and in time.
func newRevocationGuards(name string, probe RevocationFigures, live history.Figures) []Guard {
	return []Guard{
		newDurationGuard(name+"_revocation_p99", name+": revocation p99", max(probe.P99, live.Revocations.P99), probe.Count,
			revocationLatencyLimit, revocationLatencyTarget),
		newShareGuard(name+"_revocation_failures", name+": revocations refused or failed", int64(probe.FailedCount), int64(probe.Count), 0, 0),
	}
}

// newServiceGuards requires that the live traffic of a phase met the promises of normal operation.
func newServiceGuards(name, description string, live history.Figures) []Guard {
	return []Guard{
		newDurationGuard(name+"_query_p99", description+": query p99", live.WorstWindowP99, live.Queries.Count, queryLatencyLimit, queryLatencyTarget),
		newShareGuard(name+"_degraded_requests", description+": stale, refused or failed", live.GetDegradedCount(), live.RequestCount, 0.1, 0.01),
	}
}
