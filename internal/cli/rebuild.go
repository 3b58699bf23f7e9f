package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

const gateRetryInterval = time.Second

// rebuildResult is the output of rebuild --json.
type rebuildResult struct {
	Generation *client.Generation   `json:"generation"`
	Gate       *client.Verification `json:"gate"`
	Route      *client.Route        `json:"route"`
	Comparison *client.Comparison   `json:"comparison,omitzero"`
}

// plannedCutover is the switch that --cutover asks for.
type plannedCutover struct {
	*client.PendingCutover
	options client.CutoverRequest
}

func newRebuildCommand() *cobra.Command {
	var schemeSource, name string
	var cutsOver, onlyEstimates, isFull bool
	var gateTimeout time.Duration
	var stage stageFlags
	// --org selects a stage.
	files := queryFlags{prefix: "query-"}
	command := &cobra.Command{
		Use:   "rebuild --scheme FILE",
		Short: "Build a generation under a scheme, run the gate, and optionally cut over",
		Long: `Build a generation under a scheme, wait until it has caught up, and run the gate.

Interrupting the command leaves the build running. Running it again reattaches to the generation that
has this scheme, so the command is safe to repeat. To build an existing scheme again, pass --full and a new --name.`,
		Example: "  genswitch rebuild --scheme english\n  genswitch rebuild --scheme scheme.yaml --cutover --percent 10",
		Args:    cobra.NoArgs,
	}
	command.Flags().StringVar(&schemeSource, "scheme", "", schemeFlagUsage)
	command.Flags().StringVar(&name, "name", "", "`NAME` of the generation (default the one with this scheme, or the next of g2, g3, ...)")
	command.Flags().BoolVar(&cutsOver, "cutover", false, "switch to the generation if it passes the gate")
	command.Flags().DurationVar(&gateTimeout, "gate-timeout", time.Minute, "how long to repeat the gate while a replica is still building or lagging")
	command.Flags().BoolVar(&onlyEstimates, "estimate", false, "index a sample, print the time, disk space and memory of the build, and build nothing")
	command.MarkFlagsMutuallyExclusive("estimate", "cutover")
	command.Flags().BoolVar(&isFull, "full", false, fullFlagUsage)
	stage.registerFlags(command)
	files.registerFlags(command)
	markFlagsRequired(command, "scheme")
	return configureClientCommand(command, func(ctx context.Context, call clientCall) error {
		cutover, err := stage.buildRequest(command)
		if err != nil {
			return err
		}
		if !cutsOver && (cutover.Percent != nil || cutover.Orgs != nil) {
			return newUsageError("--percent and --org require --cutover")
		}
		scheme, err := loadScheme(schemeSource, command.InOrStdin())
		if err != nil {
			return err
		}
		if onlyEstimates {
			return reportEstimate(ctx, call, scheme, isFull)
		}
		if files.queriesPath != "" && files.judgmentsPath == "" {
			return newUsageError("--queries requires --judgments")
		}
		queries, err := files.readQueries(command.InOrStdin())
		if err != nil {
			return err
		}
		// The sequence and the epoch are read first, so that the cutover cannot undo a switch made meanwhile.
		pending, err := call.client.PrepareCutover(ctx, name)
		if err != nil {
			return err
		}
		initialRoute, err := call.client.GetRoute(ctx)
		if err != nil {
			return err
		}
		var result rebuildResult
		var message string
		if result.Generation, message, err = attachGeneration(ctx, call, name, scheme, isFull); err != nil {
			return err
		}
		var request *plannedCutover
		if cutsOver {
			pending.SetGeneration(result.Generation.Name)
			cutover.IfEpoch, cutover.IfID = &initialRoute.Epoch, result.Generation.ID
			request = &plannedCutover{pending, cutover}
			// A rollback that follows message must find the cutover announced. The next poll repeats a refusal.
			_, _ = request.GetGeneration(ctx)
		}
		command.PrintErrln(message)
		if result.Generation, err = waitUntilReady(ctx, call, result.Generation, request); err != nil {
			return err
		}
		if result.Route, err = call.client.GetRoute(ctx); err != nil {
			return err
		}
		if queries != nil {
			comparison := client.CompareRequest{Baseline: result.Route.Active, Candidate: result.Generation.Name, Queries: queries}
			if result.Comparison, err = runComparison(ctx, call, comparison, request); err != nil {
				return err
			} else if err := files.checkRelevance(result.Comparison); err != nil {
				return errors.Join(call.printResult(result, formatRelevance(result.Comparison)), err)
			}
		}
		if err := runGate(ctx, call, &result, request, gateTimeout); err != nil {
			return err
		}
		return reportRebuild(call, result)
	})
}

// attachGeneration returns the generation that has scheme, and name unless that is empty. It creates one if there is none.
// message says which of the two it did.
func attachGeneration(ctx context.Context, call clientCall, name string, scheme *analysis.Scheme, isFull bool) (_ *client.Generation, message string, _ error) {
	generations, err := call.client.ListGenerations(ctx)
	if err != nil {
		return nil, "", err
	}
	lastNumber := 1
	for _, generation := range slices.Backward(generations) {
		if (name == "" || name == generation.Name) && isSameScheme(generation.Scheme, scheme) && (!isFull || generation.Progress.BytesShared == 0) {
			return &generation, fmt.Sprintf("Reattaching to %s, which has this scheme.", generation.Name), nil
		}
		if number, err := strconv.Atoi(strings.TrimPrefix(generation.Name, "g")); err == nil {
			lastNumber = max(lastNumber, number)
		}
	}
	if name == "" {
		name = "g" + strconv.Itoa(lastNumber+1)
	}
	generation, err := call.client.CreateGeneration(ctx, client.CreateGenerationRequest{Name: name, Scheme: scheme.EncodeJSON(), Full: isFull})
	return generation, fmt.Sprintf("Building %s. Interrupting this command does not stop the build.", name), err
}

func isSameScheme(encoded json.RawMessage, scheme *analysis.Scheme) bool {
	parsed, err := analysis.ParseScheme(encoded)
	return err == nil && bytes.Equal(parsed.EncodeJSON(), scheme.EncodeJSON())
}

// runComparison announces cutover meanwhile, unless that is nil. The poll after the gate repeats a refusal.
func runComparison(ctx context.Context, call clientCall, request client.CompareRequest, cutover *plannedCutover) (*client.Comparison, error) {
	var polls sync.WaitGroup
	defer polls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	polls.Go(func() {
		for cutover != nil && ctxtime.TrySleep(ctx, gateRetryInterval) {
			_, _ = cutover.GetGeneration(ctx)
		}
	})
	return call.client.CompareGenerations(ctx, request)
}

// runGate repeats the gate until timeout while built or lag fails, which time can cure: a generation
// is ready before its slowest replica is. A mismatch of documents or permissions is reported at once.
func runGate(ctx context.Context, call clientCall, result *rebuildResult, cutover *plannedCutover, timeout time.Duration) (err error) {
	for deadline := time.Now().Add(timeout); ; {
		if result.Gate, err = verifySameGeneration(ctx, call, result.Generation, cutover); err != nil {
			return err
		}
		if cutover != nil && result.Gate.Passed {
			if err := attemptCutover(ctx, call, result, cutover); err != nil {
				return err
			}
		}
		checks := result.Gate.Checks
		index := slices.IndexFunc(checks, client.Check.IsBehind)
		if index < 0 || time.Now().After(deadline) {
			return nil
		}
		call.command.PrintErrf("Waiting for the check %s: %s\n", checks[index].Name, checks[index].Detail)
		if cutover != nil {
			// This lets a rollback cancel the cutover between two gates.
			if _, err := cutover.GetGeneration(ctx); err != nil {
				return err
			}
		}
		if err := ctxtime.Sleep(ctx, gateRetryInterval); err != nil {
			return err
		}
	}
}

// pollGeneration also announces cutover, unless that is nil, so that a rollback can cancel it.
func pollGeneration(ctx context.Context, call clientCall, name string, cutover *plannedCutover) (*client.Generation, error) {
	if cutover != nil {
		return cutover.GetGeneration(ctx)
	}
	return call.client.GetGeneration(ctx, name)
}

// verifySameGeneration fails if the gate may have checked a successor with the name of generation.
func verifySameGeneration(ctx context.Context, call clientCall, generation *client.Generation, cutover *plannedCutover) (*client.Verification, error) {
	gate, err := call.client.VerifyGeneration(ctx, generation.Name)
	if err != nil {
		return nil, err
	}
	latest, err := pollGeneration(ctx, call, generation.Name, cutover)
	if err == nil && latest.ID != generation.ID {
		err = newSuccessorError(generation, latest)
	}
	return gate, err
}

// attemptCutover stores in result either the new route, or the checks of the cutover's own gate if that fails.
func attemptCutover(ctx context.Context, call clientCall, result *rebuildResult, cutover *plannedCutover) error {
	route, err := cutover.CutOver(ctx, cutover.options)
	if refusal, isResponse := errors.AsType[*client.Error](err); isResponse && len(refusal.Checks) > 0 {
		result.Gate = &client.Verification{Checks: refusal.Checks}
		return nil
	} else if err != nil {
		return err
	}
	result.Route = route
	if latest, err := call.client.GetGeneration(ctx, result.Generation.Name); err == nil {
		result.Generation = latest
	}
	return nil
}

func reportRebuild(call clientCall, result rebuildResult) error {
	name, route := result.Generation.Name, result.Route
	rows := slices.Concat(formatRelevance(result.Comparison), table{nil}, formatChecks(result.Gate.Checks), table{nil}, formatRoute(route),
		formatLateReplicas(*result.Generation))
	switch {
	case !result.Gate.Passed:
		return errors.Join(call.printResult(result, rows), newGateError(name))
	case route.Active != name:
		rows = append(rows, nil,
			[]string{"Compare:", fmt.Sprintf("genswitch generation compare %s %s", route.Active, name)},
			[]string{"Switch:", fmt.Sprintf("genswitch generation cutover %s [--percent N]", name)})
	case route.RollbackTarget != "":
		rows = append(rows, nil, []string{"Undo:", "genswitch rollback --from " + name})
	}
	if err := call.printResult(result, rows); err != nil {
		return err
	}
	return checkRouteComplete(route)
}
