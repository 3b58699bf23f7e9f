package cli

import (
	"cmp"
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/client"
)

func newGenerationCutoverCommand() *cobra.Command {
	command := &cobra.Command{Use: "cutover NAME", Short: "Run the gate, then make a generation active", Args: cobra.ExactArgs(1)}
	return configureSwitchCommand(command, func(ctx context.Context, call clientCall, ifEpoch *uint64) (*client.Route, error) {
		return call.client.CutOver(ctx, call.arguments[0], client.CutoverRequest{IfEpoch: ifEpoch})
	})
}

func newRollbackCommand() *cobra.Command {
	var from string
	command := &cobra.Command{
		Use:   "rollback --from NAME",
		Short: "Switch back to the generation that was active before NAME",
		Long: `Switch back to the generation that was active before NAME. Naming the generation to leave makes the
command safe to repeat: a second run changes nothing.`,
		Args: cobra.NoArgs,
	}
	command.Flags().StringVar(&from, "from", "", "`NAME` of the generation to leave")
	markFlagsRequired(command, "from")
	return configureSwitchCommand(command, func(ctx context.Context, call clientCall, ifEpoch *uint64) (*client.Route, error) {
		return call.client.RollBack(ctx, client.RollbackRequest{From: from, IfEpoch: ifEpoch})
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
		if err := call.printResult(route, formatRoute(route)); err != nil || len(route.PendingPartitions) == 0 {
			return err
		}
		return &exitError{exitIncomplete, fmt.Errorf("partitions %v will switch when they have a quorum; repeat the command to confirm", route.PendingPartitions)}
	})
}

func formatRoute(route *client.Route) table {
	return table{
		{"ACTIVE", "PREVIOUS", "EPOCH", "PENDING PARTITIONS"},
		{route.Active, cmp.Or(route.Previous, "-"), strconv.FormatUint(route.Epoch, 10), strconv.Itoa(len(route.PendingPartitions))},
	}
}
