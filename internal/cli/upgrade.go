package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/client"
)

func newUpgradeCommand() *cobra.Command {
	status := &cobra.Command{Use: "status", Short: "Show the cluster version, and those that each process supports", Args: cobra.NoArgs}
	finalize := &cobra.Command{
		Use:   "finalize",
		Short: "Start using the formats and features of the new release",
		Long: `Raise the cluster version to the latest that any node or router supports, once all of them run the
new release. This cannot be undone: the previous release then no longer starts.`,
		Args: cobra.NoArgs,
	}
	return newParentCommand("upgrade", "Check and finalize a rolling upgrade", configureClientCommand(status, showUpgradeStatus), configureClientCommand(finalize, finalizeUpgrade))
}

func showUpgradeStatus(ctx context.Context, call clientCall) error {
	status, err := call.client.GetUpgradeStatus(ctx)
	if err != nil {
		return err
	}
	return call.printResult(status, formatUpgradeStatus(status))
}

func finalizeUpgrade(ctx context.Context, call clientCall) error {
	status, err := call.client.GetUpgradeStatus(ctx)
	if err != nil {
		return err
	}
	// A router can be upgraded before any node. The controller then names the nodes that lack its version.
	targetVersion := status.LatestVersion
	for _, router := range status.Routers {
		targetVersion = max(targetVersion, router.MaxVersion)
	}
	if status, err = call.client.FinalizeUpgrade(ctx, targetVersion); err != nil {
		return err
	}
	if err := call.printResult(status, formatUpgradeStatus(status)); err != nil || len(status.PendingPartitions) == 0 {
		return err
	}
	return &exitError{exitIncomplete, errors.New("the upgrade completes by itself; repeat the command to confirm")}
}

func formatUpgradeStatus(status *client.UpgradeStatus) table {
	rows := table{{"PROCESS", "ADDRESS", "SUPPORTED VERSIONS"}}
	for _, node := range status.Nodes {
		supported := fmt.Sprintf("%d to %d", node.MinVersion, node.MaxVersion)
		if node.MaxVersion == 0 {
			supported = "unreachable"
		}
		rows = append(rows, []string{"node", node.Address, supported})
	}
	for _, router := range status.Routers {
		rows = append(rows, []string{"routers", router.Host, fmt.Sprint("up to ", router.MaxVersion)})
	}
	state := "No node supports a later one."
	switch {
	case len(status.PendingPartitions) > 0:
		state = fmt.Sprintf("Partitions %v commit it once they have a quorum.", status.PendingPartitions)
	case len(status.Blockers) > 0:
		state = fmt.Sprintf("Version %d cannot be finalized yet: %s.", status.LatestVersion, strings.Join(status.Blockers, "; "))
	case status.LatestVersion > status.Version:
		state = fmt.Sprintf("`genswitch upgrade finalize` raises it to %d.", status.LatestVersion)
	}
	return append(rows, nil, []string{fmt.Sprintf("The cluster version is %d. %s", status.Version, state)})
}
