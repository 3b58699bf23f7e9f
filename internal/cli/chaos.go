//go:build faults

package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/internal/testing/chaos"
)

func newChaosCommand() *cobra.Command {
	var config chaos.Config
	var campaign chaos.Campaign
	var kindNames []string
	var output printer
	command := &cobra.Command{
		Use:   "chaos",
		Short: "Rebuild, cut over and roll back under seeded faults, and check every promise",
		Long: `Start 3 to 5 nodes and 2 routers on loopback, and run a rebuild, a cutover, a rollback and a second
cutover under traffic, with faults in every phase. Then require that the cluster recovers, and check
every answer against the promises. A run takes about 40 s and two cores. The history and the logs of
a failing run are kept, and the exit code is 1.

Faults: ` + strings.Join(chaos.GetKindNames(), ", "),
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if err := checkPositiveFlags(command, "runs", "parallel"); err != nil {
				return err
			}
			if campaign.Kinds, err = chaos.FindKinds(kindNames...); err != nil {
				return newUsageError("--faults: %v", err)
			}
			return runChaosCampaign(&output, config, campaign)
		},
	}
	output.command = command
	flags := command.Flags()
	flags.IntVar(&config.TableDocumentCount, "table-documents", 0, "give tables of statistics to the organizations with this many documents in a partition, such as 20")
	flags.Uint64Var(&campaign.FirstSeed, "seed", 1, "seed of the first run")
	flags.IntVar(&campaign.RunCount, "runs", 1, "number of runs, with consecutive seeds")
	flags.IntVar(&campaign.Parallelism, "parallel", 1, "number of concurrent runs")
	flags.StringSliceVar(&kindNames, "faults", nil, "draw only the faults with these `NAMES` (default all)")
	flags.StringVar(&config.Binary, "binary", "", "`PATH` of a genswitch built with -tags faults (default: this one)")
	flags.StringVar(&config.Directory, "temp-dir", "", "`DIR` in which each run creates its directory (default: the temporary directory)")
	flags.BoolVar(&config.KeepsPassingRuns, "keep", false, "keep the history, the logs and the data of passing runs too")
	flags.BoolVar(&output.usesJSON, "json", false, "print the summary as JSON")
	return command
}

func runChaosCampaign(output *printer, config chaos.Config, campaign chaos.Campaign) error {
	command := output.command
	printProgress := command.Println
	if output.usesJSON {
		printProgress = command.PrintErrln
	}
	campaign.OnResult = func(result *chaos.Result) { printProgress(result.FormatText()) }
	summary := chaos.RunCampaign(command.Context(), config, campaign)
	var err error
	if output.usesJSON {
		err = output.printResult(summary, nil)
	} else {
		command.Println()
		err = summary.WriteText(command.OutOrStdout())
	}
	if len(summary.FailedSeeds) > 0 {
		err = errors.Join(err, fmt.Errorf("failed seeds: %v", summary.FailedSeeds))
	}
	return errors.Join(err, command.Context().Err())
}
