package cli

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/rollout"
)

// stageFlags select the organizations of a cutover.
type stageFlags struct {
	percent float64
	orgs    []string
}

func (f *stageFlags) registerFlags(command *cobra.Command) {
	command.Flags().Float64Var(&f.percent, "percent", 0, "move only this `PERCENT` of the organizations, and keep those already moved")
	command.Flags().StringArrayVar(&f.orgs, "org", nil, "move only `ORG`, and keep those already moved (repeatable)")
}

func (f *stageFlags) buildRequest(command *cobra.Command) (client.CutoverRequest, error) {
	request := client.CutoverRequest{Orgs: f.orgs}
	if command.Flags().Changed("percent") {
		if request.Percent = &f.percent; !(f.percent >= rollout.MinPercent && f.percent <= 100) {
			return request, newUsageError("--percent %v: expected %v to 100", f.percent, rollout.MinPercent)
		}
	}
	return request, nil
}

func newGenerationCutoverCommand() *cobra.Command {
	var stage stageFlags
	command := &cobra.Command{
		Use:     "cutover NAME",
		Short:   "Run the gate, then switch some or all organizations to a generation",
		Example: "  genswitch generation cutover g2 --org acme\n  genswitch generation cutover g2 --percent 10\n  genswitch generation cutover g2",
		Args:    cobra.ExactArgs(1),
	}
	stage.registerFlags(command)
	return configureSwitchCommand(command, func(ctx context.Context, call clientCall, ifEpoch *uint64) (*client.Route, error) {
		request, err := stage.buildRequest(command)
		if err != nil {
			return nil, err
		}
		request.IfEpoch = ifEpoch
		route, err := call.client.CutOver(ctx, call.arguments[0], request)
		if err == nil && len(route.PendingPartitions) == 0 {
			reportLateReplicas(ctx, call)
		}
		return route, err
	})
}

// reportLateReplicas follows a cutover, which has succeeded even if the generation cannot be read.
func reportLateReplicas(ctx context.Context, call clientCall) {
	if generation, err := call.client.GetGeneration(ctx, call.arguments[0]); err == nil {
		for _, late := range generation.LateReplicas {
			call.command.PrintErrf("%s does not have %s for partitions %v yet. The other replicas answer until then.\n", late.Address, generation.Name, late.Partitions)
		}
	}
}

func newRollbackCommand() *cobra.Command {
	var from string
	var orgs []string
	command := &cobra.Command{
		Use:   "rollback --from NAME",
		Short: "Switch back to the generation that was active before NAME",
		Long: `Switch back to the generation that was active before NAME, or undo all stages of its rollout. Naming
the generation to leave makes the command safe to repeat: a second run changes nothing.
With --org, only those organizations switch, and later cutovers leave them out until one names them.`,
		Example: "  genswitch rollback --from g2\n  genswitch rollback --from g2 --org acme",
		Args:    cobra.NoArgs,
	}
	command.Flags().StringVar(&from, "from", "", "`NAME` of the generation to leave")
	command.Flags().StringArrayVar(&orgs, "org", nil, "switch only `ORG` back, and pin it there (repeatable)")
	markFlagsRequired(command, "from")
	return configureSwitchCommand(command, func(ctx context.Context, call clientCall, ifEpoch *uint64) (*client.Route, error) {
		return call.client.RollBack(ctx, client.RollbackRequest{From: from, Orgs: orgs, IfEpoch: ifEpoch})
	})
}

// configureSwitchCommand makes command change the route. It succeeds only if every partition has switched.
func configureSwitchCommand(command *cobra.Command, switchRoute func(context.Context, clientCall, *uint64) (*client.Route, error)) *cobra.Command {
	epoch := command.Flags().Uint64("if-epoch", 0, "refuse unless the route has this `EPOCH`")
	return configureClientCommand(command, func(ctx context.Context, call clientCall) error {
		var ifEpoch *uint64
		if command.Flags().Changed("if-epoch") {
			ifEpoch = epoch
		}
		route, err := switchRoute(ctx, call, ifEpoch)
		if err != nil {
			return err
		}
		if err := call.printResult(route, formatRoute(route)); err != nil {
			return err
		}
		return checkRouteComplete(route)
	})
}

func checkRouteComplete(route *client.Route) error {
	if len(route.PendingPartitions) == 0 {
		return nil
	}
	return &exitError{exitIncomplete, fmt.Errorf("partitions %v will switch when they have a quorum; repeat the command to confirm", route.PendingPartitions)}
}

func formatRoute(route *client.Route) table {
	formatted := table{
		{"ACTIVE", "ROLLOUT", "ROLLBACK TARGET", "EPOCH", "PENDING PARTITIONS"},
		{route.Active, formatRollout(route.Rollout), cmp.Or(route.RollbackTarget, "-"), strconv.FormatUint(route.Epoch, 10), strconv.Itoa(len(route.PendingPartitions))},
	}
	if len(route.Pins) > 0 {
		var pins []string
		for _, pin := range route.Pins {
			pins = append(pins, formatCell(strings.Join(pin.Orgs, ", "))+" to "+pin.Generation)
		}
		formatted[0], formatted[1] = append(formatted[0], "PINNED"), append(formatted[1], strings.Join(pins, "; "))
	}
	return formatted
}

func formatRollout(current *client.Rollout) string {
	if current == nil {
		return "-"
	}
	var parts []string
	if current.Percent > 0 {
		parts = append(parts, fmt.Sprintf("%v%%", current.Percent))
	}
	if len(current.Orgs) > 0 {
		parts = append(parts, formatCell(strings.Join(current.Orgs, ", ")))
	}
	return current.Generation + " for " + cmp.Or(strings.Join(parts, " and "), "no organization")
}
