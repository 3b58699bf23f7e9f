package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/internal/testing/bench"
)

func newBenchQueriesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "queries",
		Short: "Find the highest query rate at a p99 of 150 ms, and check every answer",
		Long: `Start a cluster, load a corpus and cut over to a second generation. Then saturate the cluster with
closed-loop clients, and search around their rate for the highest open-loop rate whose p99 is at
most 150 ms. Queries have permissions and snippets, and the live edits run throughout.`,
	}
	var f benchFlags
	var options bench.QueryOptions
	f.attachRun(command, "serving", func(ctx context.Context) (benchResult, error) {
		if err := checkPositiveFlags(command, "steps", "rate"); err != nil {
			return nil, err
		}
		return bench.RunQueries(ctx, f.config, options)
	})
	command.Flags().IntVar(&options.StepCount, "steps", bench.DefaultStepCount, "number of open-loop measurements")
	command.Flags().IntVar(&options.FixedRate, "rate", 0, "queries a second of every step (default a search for the highest)")
	return command
}

func newBenchWritesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "writes",
		Short: "Measure the bulk load and durable single edits with two generations, and check the result",
		Long: `Start a cluster with two generations and load a corpus in bulk. Then send single edits from
closed-loop clients. Each clock stops when both generations have indexed the writes.`,
	}
	var f benchFlags
	var clientCount int
	f.attachRun(command, "serving", func(ctx context.Context) (benchResult, error) {
		if err := checkPositiveFlags(command, "clients"); err != nil {
			return nil, err
		}
		return bench.RunWrites(ctx, f.config, clientCount)
	})
	command.Flags().IntVar(&clientCount, "clients", 0, "number of edits in flight (default 32 for each core)")
	return command
}

func newBenchLatenciesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "latencies",
		Short: "Tabulate query latency and CPU time by organization size, searcher and query shape",
		Long: `Start a cluster, load a corpus, cut over to a second generation and run the live load. Then measure
each cell of the table with two closed-loop clients, on the otherwise idle cluster.
--documents is the size of the largest organization. Each further one has a tenth of
the documents of the one before, down to 100 or fewer.`,
	}
	var f benchFlags
	var queryCount int
	f.attachRun(command, "serving", func(ctx context.Context) (benchResult, error) {
		if err := checkPositiveFlags(command, "queries"); err != nil {
			return nil, err
		}
		if command.Flags().Changed("organizations") {
			return nil, newUsageError("--organizations does not apply: --documents sets the sizes of all organizations")
		}
		return bench.RunLatencies(ctx, f.config, queryCount)
	})
	f.registerScaleFlags(command)
	command.Flags().IntVar(&queryCount, "queries", bench.DefaultCellQueryCount, "number of queries in each cell")
	return command
}

func newBenchCostsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "costs",
		Short: "Print the CPU time, allocations, system calls and messages of a query and of an edit",
		Long: `Start a cluster and load a corpus. Then send the queries of the live load alone, its edits alone,
and all of it. Each cost covers all routers and replicas, and is printed beside an estimate of the
least that it could be. Every answer is checked.`,
	}
	var f benchFlags
	var usesPerf bool
	f.attachRun(command, "standard", func(ctx context.Context) (benchResult, error) { return bench.RunCosts(ctx, f.config, usesPerf) })
	command.Flags().BoolVar(&usesPerf, "perf", false, "count all system calls with perf, which usually needs root (default only reads and writes)")
	return command
}
