package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/internal/testing/bench"
	"github.com/genswitch/genswitch/internal/testing/corpus"
	"github.com/genswitch/genswitch/internal/testing/history"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

func newBenchCommand() *cobra.Command {
	return newParentCommand("bench", "Measure a cluster", newBenchRebuildCommand(), newBenchQueriesCommand(), newBenchLatenciesCommand(), newBenchWritesCommand(), newBenchGrowCommand(),
		newBenchOverloadCommand(), newBenchBacklogCommand(), newBenchFaultsCommand(), newBenchScriptCommand(), newBenchReportCommand(), newBenchResizeCommand(), newBenchCoordinationCommand(),
		newBenchCostsCommand(), newBenchSharingCommand(), newBenchGeneratorCommand(), newBenchMonitorCommand())
}

// registerRunFlags adds the flags that bench and demo share.
func registerRunFlags(command *cobra.Command, config *bench.Config) {
	flags := command.Flags()
	flags.Uint64Var(&config.Seed, "seed", 0, "seed of the corpus and the traffic (default a new one)")
	flags.StringVar(&config.Binary, "binary", "", "`PATH` of the genswitch executable that runs the cluster (default this one)")
	flags.StringVar(&config.TemporaryDirectory, "temp-dir", "", "`DIR` under which the run keeps its data (default $TMPDIR)")
	flags.StringArrayVar(&config.NodeDirectories, "node-dir", nil, "`DIR` under which a node keeps its data; the nodes take repeated ones in turn (default --temp-dir)")
	flags.BoolVar(&config.KeepData, "keep", false, "keep the history, the logs and the data")
	command.PreRun = func(*cobra.Command, []string) {
		if !flags.Changed("seed") {
			config.Seed = uint64(rand.Uint32())
		}
	}
}

// benchFlags are the flags of the subcommands of "bench".
type benchFlags struct {
	config       bench.Config
	profileName  string
	schemeSource string
	overrides    bench.Profile // a zero field keeps the profile's value
	connection   connectionFlags
	output       printer
	jsonPath     string
}

// benchResult is the outcome of a subcommand of "bench".
type benchResult interface {
	WriteText(io.Writer) error
	GetReport() *history.Report
}

// printBenchResult prints result, and returns an error if its report has a violation.
func printBenchResult(output *printer, result benchResult, seed uint64) (err error) {
	if output.usesJSON {
		err = output.printResult(result, nil)
	} else {
		err = result.WriteText(output.command.OutOrStdout())
	}
	if err != nil {
		return err
	}
	return checkNoViolation(result.GetReport(), seed)
}

// writeResult prints result even if the file of --json-file cannot be written.
func (f *benchFlags) writeResult(result benchResult) error {
	printErr := printBenchResult(&f.output, result, f.config.Seed)
	if f.jsonPath == "" {
		return printErr
	}
	encoded, err := json.Marshal(result)
	if err == nil {
		err = os.WriteFile(f.jsonPath, encoded, 0o600)
	}
	if err != nil {
		err = fmt.Errorf("--json-file: %w", err)
	}
	return errors.Join(printErr, err)
}

func newBenchRebuildCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rebuild",
		Short: "Run the main job under live load, check every answer and print the rebuild rate",
		Long: `Start a cluster, load a corpus, and then rebuild, cut over, roll back and cut over again under live
load. The rebuild rate is the text at the snapshot, divided by the seconds from create to cutover
and by the cluster's cores. A run that breaks a guard has none.

Progress goes to standard error. The exit code is 1 if the run fails or a promise is violated, but
not if only a latency guard breaks. With --url or --data-dir, the run uses an existing cluster,
which must be new, and leaves its data there. A run that fails or is interrupted after the load
still checks the answers so far, and prints their figures.`,
	}
	var f benchFlags
	f.attachRun(command, "small", func(ctx context.Context) (benchResult, error) {
		if f.config.AfterDropDuration < 0 {
			return nil, newUsageError("--after-drop %s: expected a positive duration", f.config.AfterDropDuration)
		}
		result, err := bench.RunRebuild(ctx, f.config)
		if result != nil && err != nil {
			err = errors.Join(err, f.writeResult(result))
		}
		return result, err
	})
	command.Flags().DurationVar(&f.config.AfterDropDuration, "after-drop", 0, "at the end, drop the first generation and continue the traffic for this long")
	f.registerMonitorFlag(command)
	command.Flags().BoolVar(&f.config.NoTraffic, "no-traffic", false, "rebuild an idle cluster, to measure MB per CPU-second")
	command.Flags().BoolVar(&f.config.RestartsNode, "restart", false, "after the main job, kill one node and time its restart")
	command.Flags().BoolVar(&f.config.ExplainsTail, "explain-tail", false, "profile every query, and report the stages and machines that the slowest 1% waited for")
	command.MarkFlagsMutuallyExclusive("explain-tail", "no-traffic")
	command.MarkFlagsMutuallyExclusive("restart", "url")
	command.MarkFlagsMutuallyExclusive("restart", "data-dir")
	f.registerScaleFlags(command)
	return command
}

func (f *benchFlags) registerMonitorFlag(command *cobra.Command) {
	command.Flags().Var((*addressListFlag)(&f.config.MonitorAddresses), "monitors", `processes of "bench monitor", one on each machine of an existing cluster`)
}

// registerScaleFlags adds the flags of the benchmarks that can span several machines.
func (f *benchFlags) registerScaleFlags(command *cobra.Command) {
	command.Flags().Var((*addressListFlag)(&f.config.GeneratorAddresses), "generators", `processes of "bench generator" that share the load and the traffic`)
	command.Flags().BoolVar(&f.config.KillsNode, "kill-node", false, "kill one node when half of the build is done")
	command.Flags().IntVar(&f.config.MeanDocumentBytes, "mean-bytes", 0, "mean size of a synthetic body (default 6,700)")
	command.Flags().StringVar((*string)(&f.config.TextStyle), "text", string(corpus.StyleProse), "what synthetic text mostly is: prose, cjk or logs")
	command.Flags().StringVar((*string)(&f.overrides.Mix), "traffic", "", "mix of queries and edits: standard (default) or helpdesk")
	command.Flags().StringVar(&f.schemeSource, "scheme", "", "preset or `FILE` of the new generation (default the benchmark scheme)")
	command.Flags().IntVar(&f.overrides.TrafficCoreCount, "traffic-cores", 0, "send the live load of this many cores (default --cores)")
}

// attachRun gives command the flags that all benchmarks share, and makes it print the result of run.
func (f *benchFlags) attachRun(command *cobra.Command, defaultProfile string, run func(context.Context) (benchResult, error)) {
	output := &f.output
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := f.completeConfig(command); err != nil {
			return err
		}
		result, err := run(command.Context())
		if err != nil {
			return err
		}
		return f.writeResult(result)
	}
	output.command = command
	registerRunFlags(command, &f.config)
	f.connection.registerFlags(command)
	flags := command.Flags()
	flags.StringVar(&f.profileName, "profile", defaultProfile,
		"small (20,000 documents, 3 nodes, 4 cores), serving (100,000, 3 nodes, 12 cores), standard (1.5 million, 6 nodes, 24 cores), "+
			"uneven (750,000, 12 nodes of which 2 are slow, 24 cores), hot (the same without slow nodes, in 20 organizations, under 2.5 times the load), "+
			"dense (750,000, 3 nodes of 960 MiB; needs root), wide (50 million short ones, 24 nodes, 300 routers), "+
			"or for an existing cluster medium (3 million), quarter (12.5 million) or large (50 million)")
	flags.BoolVar(&f.overrides.OmitsStalls, "no-stalls", false, "run the profile uneven without slow machines, as its baseline")
	flags.StringVar(&f.config.CorpusPath, "corpus", "", "NDJSON `FILE` with org, id, title and body, in place of synthetic text")
	flags.BoolVar(&f.config.EnableProfiling, "pprof", false, "print the address at which each process serves pprof")
	flags.StringArrayVar(&f.config.NodeArguments, "node-flag", nil, "extra `FLAG` for every node, such as --node-flag=--log-retention-mib=64 (repeatable)")
	flags.BoolVar(&output.usesJSON, "json", false, "print the result as JSON")
	flags.StringVar(&f.jsonPath, "json-file", "", "also write the result as JSON to `FILE`")
	flags.IntVar(&f.overrides.DocumentCount, "documents", 0, "number of synthetic documents (default the profile's)")
	flags.IntVar(&f.overrides.OrgCount, "organizations", 0, "number of synthetic organizations (default the profile's)")
	flags.IntVar(&f.overrides.NodeCount, "nodes", 0, "number of data nodes (default the profile's)")
	flags.IntVar(&f.overrides.RouterCount, "routers", 0, "number of routers (default the profile's)")
	flags.IntVar(&f.overrides.PartitionCount, "partitions", 0, "number of partitions (default that of init)")
	flags.IntVar(&f.overrides.CoreCount, "cores", 0, "cores of the whole cluster, which also set the live load (default the profile's)")
	flags.IntVar(&f.overrides.NodeLimits.MemoryMiB, "node-memory-mib", 0, "limit the memory of each node with its workers and page cache, as root (default the profile's)")
	flags.IntVar(&f.overrides.NodeLimits.ReadsPerSecond, "node-reads", 0, "limit each node's disk reads a second, as root")
	flags.IntVar(&f.overrides.NodeLimits.ReadMegabytesPerSecond, "node-read-mb", 0, "limit the MB a second that each node reads from its disk, as root")
	flags.DurationVar(&f.overrides.WarmUpDuration, "warm-up", 0, "time under traffic before the rebuild or the first measurement (default the profile's)")
	flags.DurationVar(&f.overrides.ServeDuration, "serve", 0, "time under traffic after each switch, or of each measurement (default the profile's)")
	command.MarkFlagsMutuallyExclusive("corpus", "documents")
	command.MarkFlagsMutuallyExclusive("corpus", "organizations")
	for _, name := range []string{"binary", "nodes", "routers", "partitions", "pprof", "node-flag"} {
		command.MarkFlagsMutuallyExclusive("url", name)
		command.MarkFlagsMutuallyExclusive("data-dir", name)
	}
}

func (f *benchFlags) completeConfig(command *cobra.Command) error {
	if err := checkPositiveFlags(command, "documents", "organizations", "nodes", "routers", "partitions", "cores", "node-memory-mib", "node-reads", "node-read-mb"); err != nil {
		return err
	}
	if style := f.config.TextStyle; style != "" && !slices.Contains(corpus.GetStyles(), style) {
		return newUsageError("--text %q: expected one of %q", style, corpus.GetStyles())
	}
	if mix := f.overrides.Mix; mix != "" && mix != workload.StandardMix && mix != workload.HelpdeskMix {
		return newUsageError("--traffic %q: expected standard or helpdesk", mix)
	}
	if f.config.MeanDocumentBytes < 0 {
		return newUsageError("--mean-bytes %d: expected at least 1", f.config.MeanDocumentBytes)
	}
	if f.overrides.TrafficCoreCount < 0 {
		return newUsageError("--traffic-cores %d: expected at least 1", f.overrides.TrafficCoreCount)
	}
	if f.overrides.WarmUpDuration < 0 || f.overrides.ServeDuration < 0 {
		return newUsageError("--warm-up %s, --serve %s: expected positive durations", f.overrides.WarmUpDuration, f.overrides.ServeDuration)
	}
	if f.schemeSource != "" {
		scheme, err := readScheme(f.schemeSource, command.InOrStdin())
		if err != nil {
			return err
		}
		f.config.SchemeJSON = string(scheme)
	}
	profile, err := bench.FindProfile(f.profileName)
	if err != nil {
		return newUsageError("--profile: %w", err)
	}
	f.config.Profile, f.config.Progress = profile.ApplyOverrides(f.overrides), command.ErrOrStderr()
	if err := selectExistingCluster(command, f.connection, &f.config); err != nil {
		return err
	}
	if err := f.config.CheckProfile(); err != nil {
		return newUsageError("%w", err)
	}
	return nil
}

// selectExistingCluster sets the routers and the token of config if a flag names a cluster. A variable
// left in the environment must not send a benchmark's writes to a cluster in use.
func selectExistingCluster(command *cobra.Command, connection connectionFlags, config *bench.Config) (err error) {
	if connection == (connectionFlags{}) {
		if len(config.GeneratorAddresses) > 0 {
			return newUsageError("--generators requires --url or --data-dir")
		}
		if len(config.MonitorAddresses) > 0 {
			return newUsageError("--monitors requires --url or --data-dir")
		}
		return nil
	}
	if connection.urls == "" && connection.dataDirectory == "" {
		return newUsageError("--token requires --url")
	}
	if config.KillsNode {
		return newUsageError("--kill-node needs a cluster that the benchmark starts")
	}
	if !command.Flags().Changed("cores") {
		return newUsageError("an existing cluster requires --cores, the cores of all its nodes and routers")
	}
	config.RouterURLs, config.Token, err = connection.resolveEndpoint()
	return err
}

func checkNoViolation(report *history.Report, seed uint64) error {
	if count := report.GetViolationCount(); count > 0 {
		return fmt.Errorf("%d violations with --seed %d; --keep preserves the history and the logs", count, seed)
	}
	return nil
}
