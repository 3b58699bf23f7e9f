package bench

import (
	"context"
	"fmt"
	"io"

	"github.com/genswitch/genswitch/internal/testing/history"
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
	return r.runPreparedUnderTraffic(ctx, config, probeShare, func(context.Context, *environment) error { return nil }, stress)
}

// runPreparedUnderTraffic is runUnderTraffic that calls prepare between the load and the traffic.
func (r *StressResult) runPreparedUnderTraffic(ctx context.Context, config Config, probeShare float64,
	prepare, stress func(context.Context, *environment) error,
) error {
	cores, err := config.planCores()
	if err != nil {
		return err
	}
	if len(cores.clusterCPUs) > 0 {
		config.Profile.CoreCount = len(cores.clusterCPUs)
	}
	r.Profile, r.Seed = config.Profile, config.Seed
	return runPinned(ctx, config, cores, func(ctx context.Context, e *environment) error {
		if _, err := e.loadCorpus(ctx); err != nil {
			return err
		}
		if err := prepare(ctx, e); err != nil {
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
	return writeTables(w, fmt.Sprintf("\n%s\n%s\n%s\nSeed %d, %d cores\n", formatPhases(phases), details, formatGuards(r.Guards), r.Seed, r.Profile.CoreCount))
}
