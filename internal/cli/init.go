package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/node"
)

const defaultInitTimeout = 2 * time.Minute

func newInitCommand() *cobra.Command {
	var flags memberFlags
	var partitioning partitioningFlags
	var placement placementFlags
	var replicaCount int
	var timeout time.Duration
	var output *printer
	command := &cobra.Command{
		Use:   "init",
		Short: "Bootstrap a new cluster, once",
		Long: `Bootstrap a new cluster on the running nodes in --join, and wait until every partition answers. Empty
disks never bootstrap by themselves. A cluster that is already initialized is left unchanged.

The cluster's ID is written to the file cluster-id of the credentials, by this command and by each node.
Routers and empty nodes wait for that file, so add it to each copy that is read-only or that no node uses.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := checkPositiveFlags(command, "partitions", "replicas"); err != nil {
				return err
			}
			policy, err := placement.buildPolicy(command)
			if err != nil {
				return err
			}
			credentials, err := flags.loadCredentials()
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			result, err := node.InitializeCluster(ctx, node.InitializeConfig{
				Join:           flags.join,
				Credentials:    credentials,
				PartitionCount: partitioning.partitionCount,
				Placement:      policy,
				ReplicaCount:   replicaCount,
				SplitOrgs:      partitioning.splitOrgs,
				SplitLimits:    partitioning.getSplitLimits(),
			})
			if err != nil {
				return classifyMemberError(err)
			}
			if err := credentials.RecordClusterID(result.ClusterID); err != nil {
				command.PrintErrln("Cannot record the cluster ID in the credentials:", err)
			}
			clusterID := fmt.Sprintf("%016x", result.ClusterID)
			if !result.Created {
				return &exitError{exitRefused, fmt.Errorf("%s, with the ID %s; its partitions are unchanged", localcluster.AlreadyInitializedMessage, clusterID)}
			}
			return output.printResult(map[string]any{"cluster_id": clusterID, "partitions": result.PartitionCount, "replicas": result.ReplicaCount, "nodes": result.NodeCount},
				table{{fmt.Sprintf("Initialized %d partitions with %d replicas each on %d nodes.", result.PartitionCount, result.ReplicaCount, result.NodeCount)},
					{fmt.Sprintf("The cluster ID is %s. Every copy of the credentials needs it in the file %s.", clusterID, transport.ClusterIDFileName)}})
		},
	}
	flags.registerFlags(command)
	partitioning.registerFlags(command)
	placement.registerFlags(command)
	command.Flags().IntVar(&replicaCount, "replicas", 0, "replicas of each partition, at most the number of nodes in --join (default 3)")
	command.Flags().DurationVar(&timeout, "timeout", defaultInitTimeout, "how long to wait for the nodes")
	output = registerJSONFlag(command)
	return command
}

// classifyMemberError attaches the exit code for an error of a command that calls the nodes directly.
func classifyMemberError(err error) error {
	// The last attempt before a timeout can be a refusal, although earlier ones have acted.
	if errors.Is(err, node.ErrNoAnswer) || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return &exitError{exitIncomplete, err}
	}
	if _, ok := errors.AsType[*node.RefusalError](err); ok {
		return &exitError{exitRefused, err}
	}
	return err
}
