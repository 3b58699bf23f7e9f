package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/internal/testing/bench"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

func newBenchGrowCommand() *cobra.Command {
	config := bench.Config{Profile: bench.Profile{Name: "grow", RouterCount: 2, LargestOrgPartitionCount: 1}}
	traffic := workload.Traffic{PermissionChangesPerSecond: 20, ProbeShare: 0.1}
	var limits splitLimitFlags
	var connection connectionFlags
	output := new(printer)
	command := &cobra.Command{
		Use:   "grow",
		Short: "Load an empty cluster under checked queries while it splits by itself",
		Long: `Start a cluster and load a corpus as fast as it accepts it, under queries and probes for acknowledged
documents. Then serve queries, edits and permission changes, and check every answer. By default, one
organization grows from one partition to 10 million short documents.

Progress goes to standard error. The exit code is 1 if the run fails or a promise is violated.
With --url or --data-dir, the run uses an existing cluster, which must be new.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := checkPositiveFlags(command, "documents", "orgs", "mean-bytes", "nodes", "partitions", "cores"); err != nil {
				return err
			}
			if traffic.QueriesPerSecond < 0 || traffic.EditsPerSecond < 0 {
				return newUsageError("--queries %g, --edits %g: expected rates of at least 0", traffic.QueriesPerSecond, traffic.EditsPerSecond)
			}
			if err := selectExistingCluster(command, connection, &config); err != nil {
				return err
			}
			config.InitArguments, config.Progress = formatSplitLimits(command), command.ErrOrStderr()
			result, err := bench.RunGrowth(command.Context(), config, traffic)
			if err != nil {
				return err
			}
			return printBenchResult(output, result, config.Seed)
		},
	}
	output.command = command
	registerRunFlags(command, &config)
	limits.registerFlags(command)
	connection.registerFlags(command)
	flags, profile := command.Flags(), &config.Profile
	flags.IntVar(&profile.DocumentCount, "documents", 10_000_000, "number of documents")
	flags.IntVar(&profile.OrgCount, "orgs", 1, "number of organizations")
	flags.IntVar(&config.MeanDocumentBytes, "mean-bytes", 120, "mean size of a body")
	flags.IntVar(&profile.NodeCount, "nodes", 3, "number of data nodes")
	flags.IntVar(&profile.PartitionCount, "partitions", 1, "number of partitions at the start")
	flags.IntVar(&profile.CoreCount, "cores", 16, "cores of the whole cluster")
	flags.Float64Var(&traffic.QueriesPerSecond, "queries", 20, "queries a second, during and after the load")
	flags.Float64Var(&traffic.EditsPerSecond, "edits", 200, "edits a second after the load")
	flags.DurationVar(&profile.WarmUpDuration, "warm-up", 5*time.Second, "time under traffic after the load that is not measured")
	flags.DurationVar(&profile.ServeDuration, "serve", 10*time.Second, "measured time under traffic after the load")
	flags.BoolVar(&config.EnableProfiling, "pprof", false, "serve pprof from each process and print the addresses")
	flags.BoolVar(&output.usesJSON, "json", false, "print the result as JSON")
	for _, name := range []string{"binary", "nodes", "partitions", "pprof", "split-mib", "split-documents", "split-requests"} {
		command.MarkFlagsMutuallyExclusive("url", name)
		command.MarkFlagsMutuallyExclusive("data-dir", name)
	}
	return command
}
