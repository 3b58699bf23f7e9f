package cli

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"
)

func newOrgCommand() *cobra.Command {
	return newParentCommand("org", "Manage organizations", newOrgSplitCommand(), newOrgEraseCommand(), newOrgRepairCommand(), newOrgSynonymsCommand())
}

func newOrgSplitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "split ORG --partitions N",
		Short: "Spread an organization over more partitions, online",
		Long: `Split partitions until ORG spans at least N. Writes and queries go on, and a second run changes nothing.
Partitions also split by themselves when they are large or busy, and they never merge.`,
		Args: cobra.ExactArgs(1),
	}
	partitionCount := command.Flags().Int("partitions", 0, "least number of partitions")
	markFlagsRequired(command, "partitions")
	return configureClientCommand(command, func(ctx context.Context, call clientCall) error {
		spanned, err := call.client.SplitOrg(ctx, call.arguments[0], *partitionCount)
		if err != nil {
			return err
		}
		return call.printResult(spanned, table{{"PARTITIONS", "IDS"}, {strconv.Itoa(spanned.Partitions), fmt.Sprint(spanned.PartitionIDs)}})
	})
}

func newOrgEraseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "erase ORG --confirm ORG",
		Short: "Delete everything of an organization, and refuse all later writes to it",
		Long:  "Erase the documents, ACLs and memberships of ORG. This cannot be undone, and the name cannot be used again.",
		Args:  cobra.ExactArgs(1),
	}
	confirmedOrg := command.Flags().String("confirm", "", "the name `ORG` again")
	markFlagsRequired(command, "confirm")
	return configureClientCommand(command, func(ctx context.Context, call clientCall) error {
		if *confirmedOrg != call.arguments[0] {
			return newUsageError("--confirm is %q, expected %q", *confirmedOrg, call.arguments[0])
		}
		result, err := call.client.EraseOrg(ctx, call.arguments[0])
		if err != nil {
			return err
		}
		return call.printResult(result, table{{"RESULT", "POSITION"}, {result.Result, result.Position}})
	})
}
