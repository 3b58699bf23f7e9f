package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/internal/testing/bench"
)

func newBenchScriptCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "script",
		Short: "Load a cluster once, and run the experiments that standard input lists",
		Long: `Load a new cluster, execute each line of standard input as it arrives, and check every answer.
These steps start at once:

  traffic CORES         send the live load of that many cores; 0 stops it
  fault DURATION TEXT   excuse slow and stale answers while another program injects a fault
  impair DURATION KIND  kill, pause or throttle the next node; with a binary built with the tag
                        "faults", also slow_disk, isolate (from other nodes) or cut_half (of its links)
  skip                  cancel the running operation
  cancel                cancel the running and the queued operations
  end                   wait for the operations and faults, as the end of the input does

Operations run one after another:

  serve SHARE DURATION  change to a share of the live load, such as 1/4, and wait
  job GENERATION DURATION TIMEOUT
                        run the main job, with DURATION after each switch, and compute its rate
  build|cutover|rollback GENERATION
  drop [GENERATION]     without a name, drop all but the active one
  settle TIMEOUT        wait for splits, moves and merges
  wait DURATION [TEXT]
  recover               wait until every replica is healthy and passes the gate

"at TIME STEP" reads no further line until TIME after the start of this command. A run that is
interrupted after the load still checks the answers so far, and prints their figures.`,
	}
	var f benchFlags
	var options bench.ScriptOptions
	var stepsPath string
	f.attachRun(command, "small", func(ctx context.Context) (benchResult, error) {
		if share := options.ProfiledQueryShare; !(share >= 0 && share <= 1) {
			return nil, newUsageError("--sample-queries %g: expected a share from 0 to 1", share)
		}
		if options.TimeLimit < 0 || f.config.LoadTimeout < 0 {
			return nil, newUsageError("--time-limit %s, --load-timeout %s: expected positive durations", options.TimeLimit, f.config.LoadTimeout)
		}
		script := command.InOrStdin()
		if stepsPath != "" {
			text, err := os.ReadFile(stepsPath)
			if err := errors.Join(err, bench.CheckScript(string(text))); err != nil {
				return nil, newUsageError("--steps: %w", err)
			}
			file, err := os.Open(stepsPath)
			if err != nil {
				return nil, err
			}
			defer func() { _ = file.Close() }()
			script, options.FollowsInput = file, true
		}
		result, err := bench.RunScript(ctx, f.config, options, script)
		if result != nil && err != nil {
			err = errors.Join(err, f.writeResult(result))
		}
		return result, err
	})
	command.Flags().StringVar(&stepsPath, "steps", "", "`FILE` of steps, which are checked before the load; more may be appended while an operation runs")
	command.Flags().DurationVar(&options.TimeLimit, "time-limit", 0, "cancel the steps this long after the start, and check the answers so far")
	command.Flags().DurationVar(&f.config.LoadTimeout, "load-timeout", 0, "end the load after this time, and continue with the documents so far")
	command.Flags().Float64Var(&options.ProfiledQueryShare, "sample-queries", 0, "`SHARE` of the queries whose profiles are analyzed, such as 0.02")
	command.Flags().StringVar(&options.ResultsDirectory, "results-dir", "", "`DIR` for result.json, the machines' samples, the cluster's maps and CPU profiles")
	f.registerMonitorFlag(command)
	f.registerScaleFlags(command)
	return command
}

func newBenchReportCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "report FILE",
		Short: `Print the tables of a JSON result of "bench script"`,
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			encoded, err := os.ReadFile(arguments[0])
			if err != nil {
				return err
			}
			var result bench.ScriptResult
			if err := json.Unmarshal(encoded, &result); err != nil {
				return fmt.Errorf("decode %s: %w", arguments[0], err)
			}
			if len(result.Breakdown.Periods) == 0 {
				return fmt.Errorf(`%s has no periods, expected a result of "bench script"`, arguments[0])
			}
			return result.WriteText(command.OutOrStdout())
		},
	}
}
