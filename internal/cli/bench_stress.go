package cli

import (
	"context"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/internal/testing/bench"
)

func newBenchOverloadCommand() *cobra.Command {
	var options bench.OverloadOptions
	names := bench.GetScenarioNames()
	command := &cobra.Command{
		Use:   "overload",
		Short: "Flood a cluster with a multiple of its capacity, and check the live traffic",
		Long: `For each scenario, measure what the cluster serves to closed-loop clients, offer a multiple of that
open-loop, and observe the recovery. Live traffic runs throughout, and every answer to it is checked.

The exit code is 1 if the run fails or a promise is violated, but not if only a guard breaks.`,
	}
	var f benchFlags
	f.attachRun(command, "small", func(ctx context.Context) (benchResult, error) {
		if options.Factor <= 0 || options.Duration <= 0 {
			return nil, newUsageError("--factor %g, --duration %s: expected positive values", options.Factor, options.Duration)
		}
		for _, name := range options.Scenarios {
			if !slices.Contains(names, name) {
				return nil, newUsageError("--scenarios: unknown scenario %q, expected one of %s", name, strings.Join(names, ", "))
			}
		}
		return bench.RunOverload(ctx, f.config, options)
	})
	command.Flags().StringSliceVar(&options.Scenarios, "scenarios", names, "floods to run")
	command.Flags().Float64Var(&options.Factor, "factor", 3, "offered load over measured capacity")
	command.Flags().DurationVar(&options.Duration, "duration", 30*time.Second, "length of each flood")
	return command
}

func newBenchBacklogCommand() *cobra.Command {
	var options bench.BacklogOptions
	command := &cobra.Command{
		Use:   "backlog",
		Short: "Pause a build behind millions of edits, and measure its catch-up under live traffic",
	}
	var f benchFlags
	f.attachRun(command, "small", func(ctx context.Context) (benchResult, error) {
		if err := checkPositiveFlags(command, "edits", "edited-documents"); err != nil {
			return nil, err
		}
		return bench.RunBacklog(ctx, f.config, options)
	})
	command.Flags().IntVar(&options.EditCount, "edits", 10_000_000, "edits to write while the build is paused")
	command.Flags().IntVar(&options.DocumentCount, "edited-documents", 1_000_000, "short documents that are edited in turn")
	return command
}

func newBenchSharingCommand() *cobra.Command {
	command := &cobra.Command{Use: "sharing", Short: "Compare a full rebuild with a change of the scorer and with an override, under live traffic"}
	var f benchFlags
	f.attachRun(command, "small", func(ctx context.Context) (benchResult, error) { return bench.RunSharing(ctx, f.config) })
	return command
}

func newBenchFaultsCommand() *cobra.Command {
	var schedulePath string
	command := &cobra.Command{
		Use:   "faults",
		Short: "Check a cluster under live traffic while another program injects faults on a schedule",
		Long: `Load a new cluster, run live traffic with a probe after every write, and check every answer.
The schedule says when faults are expected, and when to build, cut over and roll back. Its times
count from the start of this command:

  30s build
  32s fault 45s power loss of one machine
  60s cutover
  70s rollback`,
	}
	var f benchFlags
	f.attachRun(command, "small", func(ctx context.Context) (benchResult, error) {
		text, err := os.ReadFile(schedulePath)
		if err != nil {
			return nil, newUsageError("--schedule: %w", err)
		}
		schedule, err := bench.ParseSchedule(string(text))
		if err != nil {
			return nil, newUsageError("--schedule %s: %w", schedulePath, err)
		}
		return bench.RunFaults(ctx, f.config, schedule)
	})
	command.Flags().StringVar(&schedulePath, "schedule", "", "`FILE` with the times of faults and switches")
	f.registerScaleFlags(command)
	markFlagsRequired(command, "schedule")
	return command
}
