package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/internal/testing/bench"
)

func newDemoCommand() *cobra.Command {
	config := bench.Config{Profile: bench.GetDemoProfile()}
	var output *printer
	command := &cobra.Command{
		Use:   "demo",
		Short: "Rebuild, cut over and roll back under traffic, and check every promise",
		Long: `Start 3 nodes and 2 routers as separate processes and load a synthetic corpus. Under queries, edits
and revocations, rebuild the index under a new scheme, cut over, roll back and cut over again. Then
check every answer against the promises, and delete the data. It takes about a minute, and the exit
code is 1 if a promise was violated.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := checkPositiveFlags(command, "documents"); err != nil {
				return err
			}
			config.Progress = command.OutOrStdout()
			if output.usesJSON {
				config.Progress = command.ErrOrStderr()
			}
			result, err := bench.RunDemo(command.Context(), config)
			if err != nil {
				return err
			}
			if output.usesJSON {
				return errors.Join(output.printResult(result.Report, nil), checkNoViolation(result.Report, config.Seed))
			}
			if err := result.WriteText(command.OutOrStdout()); err != nil {
				return err
			}
			if err := checkNoViolation(result.Report, config.Seed); err != nil {
				return err
			}
			command.Println("\nNo promise was violated.")
			return nil
		},
	}
	registerRunFlags(command, &config)
	command.Flags().IntVar(&config.Profile.DocumentCount, "documents", config.Profile.DocumentCount, "number of documents")
	command.Flags().DurationVar(&config.Profile.ServeDuration, "serve", config.Profile.ServeDuration, "time under traffic after each switch")
	output = registerJSONFlag(command)
	return command
}
