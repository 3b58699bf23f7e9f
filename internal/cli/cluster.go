package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/client"
)

func newClusterCommand() *cobra.Command {
	var requireHealthy bool
	command := &cobra.Command{
		Use:       "cluster [status]",
		Short:     "Show the nodes, the partitions and their health",
		ValidArgs: []string{"status"},
		Args:      cobra.MatchAll(cobra.MaximumNArgs(1), cobra.OnlyValidArgs),
	}
	command.Flags().BoolVar(&requireHealthy, "check", false, "exit with status 1 unless every node and replica is healthy")
	return configureClientCommand(command, func(ctx context.Context, call clientCall) error {
		cluster, err := call.client.GetCluster(ctx)
		if err != nil {
			return err
		}
		return printCluster(call.printer, cluster, requireHealthy)
	})
}

func printCluster(output *printer, cluster *client.Cluster, requireHealthy bool) error {
	if err := output.printResult(cluster, formatCluster(cluster)); err != nil || cluster.Healthy || !requireHealthy {
		return err
	}
	return errors.New("the cluster is not fully healthy")
}

func formatCluster(cluster *client.Cluster) table {
	rows := table{{"NODE", "ID", "HEALTH", "REPLICAS", "LEADERS", "ZONE"}}
	for _, node := range cluster.Nodes {
		health := formatHealth(node.Healthy)
		if node.Draining {
			health += ", draining"
		}
		rows = append(rows, []string{node.Address, node.ID, health, strconv.Itoa(node.ReplicaCount), strconv.Itoa(node.LeaderCount), cmp.Or(node.Zone, "-")})
	}
	rows = append(rows, nil, []string{"GROUP", "HEALTH", "REPLICAS"}, formatGroup("control", cluster.Control))
	for _, partition := range cluster.Partitions {
		rows = append(rows, formatGroup(fmt.Sprint("partition ", partition.ID), partition))
	}
	if cluster.RecoveryCommand != "" {
		rows = append(rows, nil, []string{"Some groups wait for missing or old disks. Start their nodes with current data. If that is impossible, run:"},
			[]string{"  " + cluster.RecoveryCommand})
	}
	return rows
}

func formatGroup(name string, group client.Partition) []string {
	row := []string{name, formatHealth(group.Healthy)}
	for _, replica := range group.Replicas {
		cell := replica.Address + " " + replica.State
		if len(replica.AwaitedNodes) > 0 {
			cell += " (waits for " + strings.Join(replica.AwaitedNodes, ", ") + ")"
		}
		if replica.AuditFailure != "" {
			cell += " (" + replica.AuditFailure + ")"
		}
		row = append(row, cell)
	}
	for _, address := range group.Readers {
		row = append(row, address+" reader")
	}
	for _, address := range group.MoveTargets {
		row = append(row, address+" copying")
	}
	return row
}

func formatHealth(healthy bool) string {
	if healthy {
		return "healthy"
	}
	return "UNHEALTHY"
}
