package bench

import (
	"context"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/testing/workload"
)

// The values of Cost.Name.
const (
	costCPU            = "cpu_us"
	costRouterCPU      = "router_cpu_us"
	costAllocations    = "allocations"
	costAllocatedBytes = "allocated_bytes"
	costSystemCalls    = "system_calls"
	costReadsAndWrites = "read_and_write_calls"
	costMessages       = "messages"
	costFrames         = "frames"
)

// Cost is the use of one resource for each query and each edit, by all routers and replicas. Background work counts too.
type Cost struct {
	Name        string `json:"name"`
	Description string `json:"description"`
	// Query and Edit are nil if the resource was not measured.
	Query *float64 `json:"query"`
	Edit  *float64 `json:"edit"`
	// The floors are estimates, which benchmarks/README.md derives.
	QueryFloor float64 `json:"query_floor"`
	EditFloor  float64 `json:"edit_floor"`
}

var costFloors = []Cost{
	{Name: costCPU, Description: "CPU time, µs", QueryFloor: 650, EditFloor: 1020},
	{Name: costRouterCPU, Description: "  in routers", QueryFloor: 75, EditFloor: 120},
	{Name: costAllocations, Description: "Allocations", QueryFloor: 24, EditFloor: 24},
	{Name: costAllocatedBytes, Description: "Allocated bytes", QueryFloor: 2500, EditFloor: 2500},
	{Name: costSystemCalls, Description: "System calls (--perf)", QueryFloor: 18, EditFloor: 20},
	{Name: costReadsAndWrites, Description: "  reads and writes", QueryFloor: 18, EditFloor: 17},
	{Name: costMessages, Description: "Messages", QueryFloor: 4, EditFloor: 6},
	{Name: costFrames, Description: "  frames that held them", QueryFloor: 4, EditFloor: 6},
}

// CostResult is the outcome of RunCosts.
type CostResult struct {
	Costs    []Cost `json:"costs"`
	Idle     Step   `json:"idle"`
	Queries  Step   `json:"queries"`
	Edits    Step   `json:"edits"`
	LiveLoad Step   `json:"live_load"`
	ServingResult
}

// RunCosts measures the queries of the live load alone, its edits alone, and all of it, with one generation.
// With usesPerf it also counts all system calls.
func RunCosts(ctx context.Context, config Config, usesPerf bool) (*CostResult, error) {
	result := new(CostResult)
	config.enablesMetrics = true
	return result, runServing(ctx, config, &result.ServingResult, func(ctx context.Context, run *servingRun) (err error) {
		if run.monitor == nil {
			return errors.New("bench costs needs a cluster that it starts itself, on Linux")
		}
		if usesPerf {
			// A missing program or permission shows before the load.
			if _, err := measureSystemCallRate(ctx, run.cluster.GetProcesses(), idleSampleInterval); err != nil {
				return err
			}
		}
		if _, err := run.loadCorpus(ctx); err != nil {
			return err
		}
		run.monitor.waitUntilIdle(ctx)
		return result.measureCosts(ctx, run, usesPerf)
	})
}

func (r *CostResult) measureCosts(ctx context.Context, run *servingRun, usesPerf bool) (err error) {
	live := r.Profile.getLiveTraffic()
	if r.Idle, err = run.measureStep(ctx, "No traffic", workload.Traffic{}, r.Profile.ServeDuration); err != nil {
		return err
	}
	queries := workload.Traffic{QueriesPerSecond: live.QueriesPerSecond, Mix: live.Mix}
	perQuery, err := measureRequestCosts(ctx, run, "Queries alone", queries, usesPerf, &r.Queries)
	if err != nil {
		return err
	}
	edits := workload.Traffic{EditsPerSecond: live.EditsPerSecond, Mix: live.Mix}
	perEdit, err := measureRequestCosts(ctx, run, "Edits alone", edits, usesPerf, &r.Edits)
	if err != nil {
		return err
	}
	for _, cost := range costFloors {
		if value, isMeasured := perQuery[cost.Name]; isMeasured {
			cost.Query, cost.Edit = &value, new(perEdit[cost.Name])
		}
		r.Costs = append(r.Costs, cost)
	}
	r.LiveLoad, err = run.measureStep(ctx, "The live load", live, r.Profile.ServeDuration)
	return err
}

// measureRequestCosts warms up, sets *step, and returns the increase of each counter for each request of traffic.
func measureRequestCosts(ctx context.Context, run *servingRun, name string, traffic workload.Traffic, usesPerf bool, step *Step) (counters, error) {
	profile, processes := run.config.Profile, run.cluster.GetProcesses()
	if _, err := run.measureStep(ctx, name+", warming up", traffic, profile.WarmUpDuration); err != nil {
		return nil, err
	}
	before, err := readCostCounters(ctx, processes)
	if err != nil {
		return nil, err
	}
	var perf errgroup.Group
	var systemCallRate float64
	if usesPerf {
		perf.Go(func() (err error) {
			systemCallRate, err = measureSystemCallRate(ctx, processes, profile.ServeDuration)
			return err
		})
	}
	*step, err = run.measureStep(ctx, name, traffic, profile.ServeDuration)
	costs, countersErr := readCostCounters(ctx, processes)
	if err := errors.Join(err, countersErr, perf.Wait()); err != nil {
		return nil, err
	}
	requestCount := step.Queries.Count + step.Edits.Count
	if requestCount == 0 {
		return nil, fmt.Errorf("%s: no request succeeded in %s", name, profile.ServeDuration)
	}
	costs[costCPU], costs[costRouterCPU] = float64(step.CPU.getClusterTime().Microseconds()), float64(step.CPU.Routers.Microseconds())
	if usesPerf {
		costs[costSystemCalls] = systemCallRate * step.Duration.Seconds()
	}
	for costName, total := range costs {
		costs[costName] = (total - before[costName]) / float64(requestCount)
	}
	return costs, nil
}

// WriteText writes the result as tables. The costs come last.
func (r *CostResult) WriteText(w io.Writer) error {
	formatStep := func(name string, step Step) string {
		return fmt.Sprintf("%s\t%.0f\t%.0f\t%s\n", name, step.getRate(step.Queries.Count), step.getRate(step.Edits.Count), step.formatBusyCores())
	}
	formatValue := func(value *float64) string {
		if value == nil {
			return "not measured"
		}
		return fmt.Sprintf("%.1f", *value)
	}
	text := "Traffic\tQueries a second\tEdits a second\t" + busyCoreHeadings + "\n" +
		formatStep("None", r.Idle) + formatStep("Queries", r.Queries) + formatStep("Edits", r.Edits) + formatStep("Live load", r.LiveLoad) +
		"\nFor each\tQuery\tEstimated floor\tEdit\tEstimated floor\n"
	for _, cost := range r.Costs {
		text += fmt.Sprintf("%s\t%s\t%.0f\t%s\t%.0f\n", cost.Description, formatValue(cost.Query), cost.QueryFloor, formatValue(cost.Edit), cost.EditFloor)
	}
	return r.writeText(w, text)
}
