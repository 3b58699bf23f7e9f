package cli

import (
	"context"
	"errors"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/client"
)

func newNodeDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain NODE",
		Short: "Move all replicas off a node and retire it",
		Long: `Move all replicas off the node with the address or ID NODE, and wait until it is retired. Its process
then exits. The drain continues if this command is interrupted. Draining a node that is down replaces
its replicas without waiting for the dead node timeout.`,
		Args: cobra.ExactArgs(1),
	}
	isCanceled := command.Flags().Bool("cancel", false, "end a drain, so that the node takes replicas again")
	isDetached := command.Flags().Bool("no-wait", false, "return once the drain has started")
	command.MarkFlagsMutuallyExclusive("cancel", "no-wait")
	return configureClientCommand(command, func(ctx context.Context, call clientCall) (err error) {
		var drain *client.Drain
		switch node := call.arguments[0]; {
		case *isCanceled:
			drain, err = call.client.CancelDrain(ctx, node)
		case *isDetached:
			drain, err = call.client.StartDrain(ctx, node)
		default:
			printedCount := -1
			drain, err = call.client.DrainNode(ctx, node, func(progress client.Drain) {
				if progress.ReplicaCount != printedCount {
					printedCount = progress.ReplicaCount
					command.PrintErrf("%s holds %d replicas\n", progress.Address, printedCount)
				}
			})
		}
		if errors.Is(err, client.ErrDrainPending) {
			return &exitError{exitIncomplete, err}
		} else if err != nil {
			return err
		}
		return call.printResult(drain, table{{"NODE", "ID", "STATE", "REPLICAS"}, {drain.Address, drain.ID, drain.State, strconv.Itoa(drain.ReplicaCount)}})
	})
}
