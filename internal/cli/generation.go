package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/client"
)

const fullFlagUsage = "index all text again, even where an existing generation has the same analyzer and chunker"

func newGenerationCommand() *cobra.Command {
	children := []*cobra.Command{
		newGenerationStatusCommand(),
		newGenerationCompareCommand(),
		newGenerationTrafficCommand(),
		newGenerationVerifyCommand(),
		newGenerationCutoverCommand(),
		newGenerationUpdateCommand("pause", "Stop indexing a generation", (*client.Client).PauseGeneration),
		newGenerationUpdateCommand("resume", "Restart indexing a paused generation", (*client.Client).ResumeGeneration),
		newGenerationDropCommand(),
	}
	for _, child := range children {
		child.ValidArgsFunction = completeGenerations
	}
	return newParentCommand("generation", "Build, compare, verify, switch to and drop index generations", append(children, newGenerationCreateCommand())...)
}

func newGenerationCreateCommand() *cobra.Command {
	var schemeSource string
	var paused, wait, isFull bool
	command := &cobra.Command{
		Use:     "create NAME",
		Short:   "Start building a generation under a scheme",
		Example: "  genswitch generation create g2 --scheme scheme.json --wait --data-dir data",
		Args:    cobra.ExactArgs(1),
	}
	command.Flags().StringVar(&schemeSource, "scheme", "", schemeFlagUsage)
	command.Flags().BoolVar(&paused, "paused", false, "record the snapshot position without starting to index")
	command.Flags().BoolVar(&wait, "wait", false, "return once the generation is ready")
	command.Flags().BoolVar(&isFull, "full", false, fullFlagUsage)
	markFlagsRequired(command, "scheme")
	command.MarkFlagsMutuallyExclusive("paused", "wait")
	return configureClientCommand(command, func(ctx context.Context, call clientCall) error {
		scheme, err := readScheme(schemeSource, command.InOrStdin())
		if err != nil {
			return err
		}
		generation, err := call.client.CreateGeneration(ctx, client.CreateGenerationRequest{Name: call.arguments[0], Scheme: scheme, Paused: paused, Full: isFull})
		if err != nil {
			return err
		}
		return reportGeneration(ctx, call, generation, wait)
	})
}

func newGenerationStatusCommand() *cobra.Command {
	var wait bool
	command := &cobra.Command{Use: "status [NAME]", Short: "Show one generation, or all of them and the route", Args: cobra.MaximumNArgs(1)}
	command.Flags().BoolVar(&wait, "wait", false, "return once NAME is ready")
	return configureClientCommand(command, func(ctx context.Context, call clientCall) error {
		if len(call.arguments) == 1 {
			generation, err := call.client.GetGeneration(ctx, call.arguments[0])
			if err != nil {
				return err
			}
			return reportGeneration(ctx, call, generation, wait)
		}
		if wait {
			return newUsageError("--wait requires NAME")
		}
		generations, err := call.client.ListGenerations(ctx)
		if err != nil {
			return err
		}
		route, err := call.client.GetRoute(ctx)
		if err != nil {
			return err
		}
		rows := append(append(formatGenerations(generations...), nil), formatRoute(route)...)
		return call.printResult(map[string]any{"generations": generations, "route": route}, rows)
	})
}

// reportGeneration prints generation. With wait, it first polls until the generation is ready.
func reportGeneration(ctx context.Context, call clientCall, generation *client.Generation, wait bool) (err error) {
	if wait {
		if generation, err = waitUntilReady(ctx, call, generation, nil); err != nil {
			return err
		}
	}
	return call.printResult(generation, formatGenerations(*generation))
}

func formatGenerations(generations ...client.Generation) table {
	rows := table{{"NAME", "STATE", "SNAPSHOT DOCUMENTS", "LAG", "ETA"}}
	for _, generation := range generations {
		state, estimate := generation.State, ""
		if generation.Paused {
			state += " (paused)"
		} else if generation.Progress.ETASeconds > 0 {
			estimate = formatSeconds(generation.Progress.ETASeconds)
		}
		documents := fmt.Sprintf("%d/%d", generation.Progress.DocumentsDone, generation.Progress.DocumentsTotal)
		if generation.Progress.DocumentsTotal == 0 {
			documents = "-"
		}
		rows = append(rows, []string{generation.Name, state, documents, formatSeconds(generation.LagSeconds), cmp.Or(estimate, "-")})
	}
	return append(rows, formatLateReplicas(generations...)...)
}

// formatLateReplicas returns no rows, or a table after an empty row.
func formatLateReplicas(generations ...client.Generation) (rows table) {
	for _, generation := range generations {
		for _, late := range generation.LateReplicas {
			rows = append(rows, []string{generation.Name, late.Address, strings.Trim(fmt.Sprint(late.Partitions), "[]")})
		}
	}
	if len(rows) == 0 {
		return nil
	}
	return append(table{nil, {"GENERATION", "NOT YET ON", "PARTITIONS"}}, rows...)
}

func formatSeconds(seconds float64) string {
	return time.Duration(seconds * float64(time.Second)).Round(100 * time.Millisecond).String()
}

func newGenerationVerifyCommand() *cobra.Command {
	command := &cobra.Command{Use: "verify NAME", Short: "Run the gate's four checks without switching", Args: cobra.ExactArgs(1)}
	return configureClientCommand(command, func(ctx context.Context, call clientCall) error {
		verification, err := call.client.VerifyGeneration(ctx, call.arguments[0])
		if err != nil {
			return err
		}
		if err := call.printResult(verification, formatChecks(verification.Checks)); err != nil || verification.Passed {
			return err
		}
		return newGateError(call.arguments[0])
	})
}

func newGateError(name string) error {
	return &exitError{exitRefused, fmt.Errorf("generation %s did not pass the gate", name)}
}

func newGenerationUpdateCommand(name, summary string, update func(*client.Client, context.Context, string) (*client.Generation, error)) *cobra.Command {
	command := &cobra.Command{Use: name + " NAME", Short: summary, Args: cobra.ExactArgs(1)}
	return configureClientCommand(command, func(ctx context.Context, call clientCall) error {
		generation, err := update(call.client, ctx, call.arguments[0])
		if err != nil {
			return err
		}
		return reportGeneration(ctx, call, generation, false)
	})
}

func newGenerationDropCommand() *cobra.Command {
	var force bool
	command := &cobra.Command{Use: "drop NAME", Short: "Cancel a build or retire a generation, and free its disk", Args: cobra.ExactArgs(1)}
	command.Flags().BoolVar(&force, "force", false, "drop it even if it is the rollback target")
	return configureClientCommand(command, func(ctx context.Context, call clientCall) error {
		name := call.arguments[0]
		if err := call.client.DropGeneration(ctx, name, force); err != nil {
			return err
		}
		return call.printResult(map[string]string{"dropped": name}, table{{"Dropped " + name + "."}})
	})
}
