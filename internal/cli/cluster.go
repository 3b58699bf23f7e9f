package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	command.Flags().BoolVar(&requireHealthy, "check", false, "exit with status 1 unless every leader and replica is healthy")
	return configureClientCommand(command, func(ctx context.Context, call clientCall) error {
		cluster, err := call.client.GetCluster(ctx)
		if err != nil {
			return err
		}
		rows, healthy := formatCluster(cluster)
		if err := call.printResult(cluster, rows); err != nil || healthy || !requireHealthy {
			return err
		}
		return errors.New("the cluster is not fully healthy")
	})
}

func formatCluster(cluster *client.Cluster) (rows table, healthy bool) {
	healthy = cluster.ControlLeader != ""
	rows = table{{"Control leader: " + cmp.Or(cluster.ControlLeader, "NONE")}, nil, {"NODE", "ID", "HEALTH"}}
	for _, node := range cluster.Nodes {
		health := "healthy"
		if !node.Healthy {
			health, healthy = "UNHEALTHY", false
		}
		rows = append(rows, []string{node.Address, node.ID, health})
	}
	rows = append(rows, nil, []string{"PARTITION", "LEADER", "REPLICAS"})
	for _, partition := range cluster.Partitions {
		healthy = healthy && partition.Leader != ""
		replicas := make([]string, len(partition.Replicas))
		for i, replica := range partition.Replicas {
			replicas[i] = replica.Address
			if !replica.Healthy {
				replicas[i] += " (UNHEALTHY)"
				healthy = false
			}
		}
		rows = append(rows, []string{fmt.Sprint(partition.ID), cmp.Or(partition.Leader, "NONE"), strings.Join(replicas, ", ")})
	}
	return rows, healthy
}
