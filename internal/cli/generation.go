package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/client"
)

const (
	buildPollInterval     = 250 * time.Millisecond
	buildProgressInterval = 2 * time.Second
)

func newGenerationCommand() *cobra.Command {
	return newParentCommand("generation", "Build, verify, switch to and drop index generations",
		newGenerationCreateCommand(),
		newGenerationStatusCommand(),
		newGenerationVerifyCommand(),
		newGenerationCutoverCommand(),
		newGenerationUpdateCommand("pause", "Stop indexing a generation", (*client.Client).PauseGeneration),
		newGenerationUpdateCommand("resume", "Restart indexing a paused generation", (*client.Client).ResumeGeneration),
		newGenerationDropCommand(),
	)
}

func newGenerationCreateCommand() *cobra.Command {
	var schemeSource string
	var paused, wait bool
	command := &cobra.Command{
		Use:     "create NAME",
		Short:   "Start building a generation under a scheme",
		Example: "  genswitch generation create g2 --scheme scheme.json --wait --data-dir data",
		Args:    cobra.ExactArgs(1),
	}
	command.Flags().StringVar(&schemeSource, "scheme", "", "the scheme: a JSON `FILE`, - for standard input, or a JSON object")
	command.Flags().BoolVar(&paused, "paused", false, "record the snapshot position without starting to index")
	command.Flags().BoolVar(&wait, "wait", false, "return once the generation is ready")
	markFlagsRequired(command, "scheme")
	command.MarkFlagsMutuallyExclusive("paused", "wait")
	return configureClientCommand(command, func(ctx context.Context, call clientCall) error {
		scheme, err := readScheme(schemeSource, command.InOrStdin())
		if err != nil {
			return newUsageError("--scheme: %w", err)
		}
		generation, err := call.client.CreateGeneration(ctx, client.CreateGenerationRequest{Name: call.arguments[0], Scheme: scheme, Paused: paused})
		if err != nil {
			return err
		}
		return reportGeneration(ctx, call, generation, wait)
	})
}

func readScheme(source string, input io.Reader) (scheme json.RawMessage, err error) {
	switch {
	case source == "-":
		scheme, err = io.ReadAll(input)
	case strings.HasPrefix(strings.TrimSpace(source), "{"):
		scheme = []byte(source)
	default:
		scheme, err = os.ReadFile(source)
	}
	if err != nil {
		return nil, err
	}
	return scheme, json.Unmarshal(scheme, new(map[string]any))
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

// reportGeneration prints generation. With wait, it first polls until the generation is ready, and
// shows the progress on standard error.
func reportGeneration(ctx context.Context, call clientCall, generation *client.Generation, wait bool) error {
	var lastProgress time.Time
	for wait && generation.State != client.StateReady && generation.State != client.StateActive {
		if generation.Paused {
			return &exitError{exitRefused, fmt.Errorf("generation %s is paused and will not become ready until it is resumed", generation.Name)}
		}
		if time.Since(lastProgress) >= buildProgressInterval {
			lastProgress = time.Now()
			call.command.PrintErrf("%s: %s, %d of %d documents\n", generation.Name, generation.State,
				generation.Progress.DocumentsDone, generation.Progress.DocumentsTotal)
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("generation %s is still %s: %w", generation.Name, generation.State, ctx.Err())
		case <-time.After(buildPollInterval):
		}
		// A build takes hours, and the wait outlasts an unavailable cluster.
		latest, err := call.client.GetGeneration(ctx, generation.Name)
		switch {
		case err == nil:
			generation = latest
		case !client.IsOutcomeUnknown(err):
			return err
		case ctx.Err() == nil:
			call.command.PrintErrln("Retrying:", err)
		}
	}
	return call.printResult(generation, formatGenerations(*generation))
}

func formatGenerations(generations ...client.Generation) table {
	rows := table{{"NAME", "STATE", "DOCUMENTS", "LAG", "ETA"}}
	for _, generation := range generations {
		state, estimate := generation.State, ""
		if generation.Paused {
			state += " (paused)"
		} else if generation.Progress.ETASeconds > 0 {
			estimate = formatSeconds(generation.Progress.ETASeconds)
		}
		documents := fmt.Sprintf("%d/%d", generation.Progress.DocumentsDone, generation.Progress.DocumentsTotal)
		rows = append(rows, []string{generation.Name, state, documents, formatSeconds(generation.LagSeconds), cmp.Or(estimate, "-")})
	}
	return rows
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
		return &exitError{exitRefused, fmt.Errorf("generation %s did not pass the gate", call.arguments[0])}
	})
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
