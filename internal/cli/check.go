package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/internal/testing/history"
)

func newCheckCommand() *cobra.Command {
	var output printer
	command := &cobra.Command{
		Use:   "check FILE",
		Short: "Check a recorded history against every promise",
		Long: "Check reads a history that demo, bench or chaos recorded, and prints the number of checks and\n" +
			"violations of each promise, then the latency figures. It exits with status 1 on any violation.",
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			report, err := history.CheckFile(arguments[0])
			if err != nil {
				return err
			}
			if err := printCheckReport(&output, report); err != nil {
				return err
			}
			if count := report.GetViolationCount(); count > 0 {
				return fmt.Errorf("the history has violations: %d", count)
			}
			return nil
		},
	}
	output.command = command
	command.Flags().BoolVar(&output.usesJSON, "json", false, "print the report as JSON")
	return command
}

func printCheckReport(output *printer, report *history.Report) error {
	if output.usesJSON {
		return output.printResult(report, nil)
	}
	writer := output.command.OutOrStdout()
	rulesErr := report.WriteText(writer)
	_, separatorErr := fmt.Fprintln(writer)
	return errors.Join(rulesErr, separatorErr, report.Figures.WriteText(writer))
}
