// Package cli implements the genswitch command line, one file for each command.
package cli

import (
	"context"
	"errors"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
)

// Run executes the command line arguments and returns the process's exit code.
func Run(ctx context.Context, arguments []string, input io.Reader, output, errorOutput io.Writer) int {
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetIn(input)
	root.SetOut(output)
	root.SetErr(errorOutput)
	var parsed bool
	recordParsing(root, &parsed)

	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	if !parsed {
		err = &exitError{exitUsage, err}
	}
	root.PrintErrln("Error:", err)
	code := getExitCode(err)
	if output, ok := command.OutOrStdout().(*jsonOutput); ok && !output.hasValue || !parsed && requestsJSON(command, arguments) {
		// The error is on standard error already, so a failure to repeat it changes nothing.
		_ = (&printer{command: command, usesJSON: true}).printResult(map[string]any{"exit_code": code, "detail": err.Error()}, nil)
	}
	if code == exitUsage {
		root.PrintErrf("Run '%s --help' for usage.\n", command.CommandPath())
	}
	return code
}

// requestsJSON finds --json in arguments that command has refused, whose parsing may have ended before it.
func requestsJSON(command *cobra.Command, arguments []string) (usesJSON bool) {
	for _, argument := range arguments {
		if argument == "--" {
			break
		} else if value, hasValue := strings.CutPrefix(argument, "--json="); hasValue {
			usesJSON, _ = strconv.ParseBool(value) // An invalid value requests nothing.
		} else if argument == "--json" {
			usesJSON = true
		}
	}
	return usesJSON && command.Flags().Lookup("json") != nil
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "genswitch",
		Short:         "A search service that rebuilds its index under a new scheme while it serves",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(
		newUpCommand(),
		newNodeCommand(),
		newRouterCommand(),
		newInitCommand(),
		newCredentialsCommand(),
		newRebuildCommand(),
		newSchemeCommand(),
		newAnalyzeCommand(),
		newSearchCommand(),
		newSimilarCommand(),
		newExplainCommand(),
		newGenerationCommand(),
		newRollbackCommand(),
		newOrgCommand(),
		newRepairCommand(),
		newClusterCommand(),
		newUpgradeCommand(),
		newTokenCommand(),
		newImportCommand(),
		newExportCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newRecoverCommand(),
		newCheckCommand(),
		newChaosCommand(),
		newDemoCommand(),
		newBenchCommand(),
		newVersionCommand(),
	)
	registerCompletions(root)
	return root
}

// recordParsing sets *parsed when a command's flags and arguments have been accepted, since cobra
// does not distinguish its own errors from those of the command.
func recordParsing(command *cobra.Command, parsed *bool) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			*parsed = true
			if usesJSON, err := command.Flags().GetBool("json"); err == nil && usesJSON {
				command.SetOut(&jsonOutput{Writer: command.OutOrStdout()})
			}
			return run(command, arguments)
		}
	}
	for _, child := range command.Commands() {
		recordParsing(child, parsed)
	}
}

// newParentCommand returns a command that only groups children. A missing or unknown subcommand is
// a usage error, where cobra would print the help and succeed.
func newParentCommand(name, summary string, children ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use:   name,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return errors.Join(newUsageError("%s requires a subcommand", name), command.Usage())
		},
	}
	command.AddCommand(children...)
	return command
}
