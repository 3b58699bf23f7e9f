package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/cluster/version"
	"github.com/genswitch/genswitch/internal/node/control"
)

const (
	commandRetryDelay = 50 * time.Millisecond
	bootstrapTimeout  = 5 * time.Second
)

// ErrNoAnswer means that a command could not reach the nodes that it needs.
var ErrNoAnswer = errors.New("no answer")

// RefusalError means that a command changed nothing, because the state of the nodes does not permit it.
type RefusalError struct{ error }

func newRefusalError(format string, arguments ...any) error {
	return &RefusalError{fmt.Errorf(format, arguments...)}
}

// InitializeConfig describes a new cluster. control.Layout documents the counts and SplitOrgs.
type InitializeConfig struct {
	// Join lists all nodes of the new cluster.
	Join           []string
	Credentials    *transport.Credentials
	PartitionCount int
	ReplicaCount   int
	SplitOrgs      map[string]int
	Placement      *pb.PlacementPolicy
	SplitLimits    *pb.SplitLimits
}

// InitializeResult describes the cluster that the nodes belong to.
type InitializeResult struct {
	// Created is false if an earlier call had created the cluster, whose layout then stays.
	Created                                 bool
	NodeCount, PartitionCount, ReplicaCount int
	// ClusterID belongs in every copy of the credentials.
	ClusterID uint64
}

// InitializeCluster creates a cluster from nodes of which none knows one yet. It waits for the
// nodes to start, and then until every partition is initialized, or until ctx ends. If any of the
// nodes knows a cluster, it only waits for that one, so a retry is safe.
func InitializeCluster(ctx context.Context, config InitializeConfig) (*InitializeResult, error) {
	layout := control.Layout{PartitionCount: config.PartitionCount, ReplicaCount: config.ReplicaCount, SplitOrgs: config.SplitOrgs}
	layout.Placement, layout.SplitLimits = config.Placement, config.SplitLimits
	if err := layout.Validate(); err != nil {
		return nil, err
	}
	if len(config.Join) == 0 {
		return nil, errors.New("the list of nodes to join is empty")
	}
	pool := transport.NewPool(config.Credentials)
	defer pool.Close()

	// created is the map that this call offered last.
	var created, current *pb.ClusterMap
	var refusal error
	err := ctxtime.RetryUntilSuccess(ctx, commandRetryDelay, func() (err error) {
		// A node has the map before the credentials get its ID, so this read must precede that of the maps.
		namedID, err := config.Credentials.ReadClusterID()
		if err != nil && !errors.Is(err, transport.ErrNoClusterID) {
			refusal = err
			return nil
		}
		addresses := expandJoinList(ctx, pool, pool.LookupHost, config.Join, layout.GetReplicaCount())
		if current, err = fetchNewestMap(ctx, pool, addresses, 0); current != nil {
			if err := config.Credentials.CheckClusterID(current.ClusterId); err != nil {
				refusal = &RefusalError{err}
				return nil
			}
			completeDistribution(ctx, pool, current)
			if current.DeliveredConfiguration == nil {
				return errors.New("the partitions are not initialized yet")
			}
			return nil
		}
		if err != nil {
			return err
		}
		if namedID != 0 {
			refusal = newRefusalError("%s names the cluster %016x, of which these nodes have no data: mount their volumes, "+
				"or give a new cluster its own credentials with `genswitch credentials create`", config.Credentials.GetClusterIDPath(), namedID)
			return nil
		}
		nodes, err := identifyNodes(ctx, pool, addresses)
		if err != nil {
			return err
		}
		if replicaCount := layout.GetReplicaCount(); len(nodes) < replicaCount {
			refusal = newRefusalError("%d replicas need %[1]d nodes, but the join list has %d: list all nodes, or ask for fewer replicas, which cannot be changed later",
				replicaCount, len(nodes))
			return nil
		}
		if created, err = control.BuildFirstMap(nodes, layout); err != nil {
			return err
		}
		if created.Configuration.ClusterVersion, err = chooseClusterVersion(ctx, pool, addresses); err != nil {
			return err
		}
		created.Configuration.Generations[0].StatisticsSecret = control.ChooseStatisticsSecret(created.Configuration)
		return cmp.Or(distributeFirstMap(ctx, pool, created), errors.New("the nodes are starting their groups"))
	})
	if err := cmp.Or(err, refusal); err != nil {
		return nil, fmt.Errorf("initialize the cluster: %w", err)
	}
	return &InitializeResult{
		Created: created != nil && created.ClusterId == current.ClusterId, ClusterID: current.ClusterId,
		NodeCount: len(current.Nodes), PartitionCount: len(current.Partitions), ReplicaCount: int(current.ReplicaCount),
	}, nil
}

// fetchNewestMap returns the newest map on the nodes that answer, if any, and the others' errors.
// wait extends the timeout of each call, and a node without a map answers only after it.
// It returns no map if they belong to different clusters.
func fetchNewestMap(ctx context.Context, pool *transport.Pool, addresses []string, wait time.Duration) (*pb.ClusterMap, error) {
	maps, err := callEachAddress(addresses, func(address string) (*pb.ClusterMap, error) {
		return clustermap.FetchMap(ctx, pool, address, nil, wait)
	})
	var newest *pb.ClusterMap
	for _, candidate := range maps {
		if newest != nil && candidate != nil && newest.ClusterId != candidate.ClusterId {
			return nil, fmt.Errorf("--join names nodes of the clusters %016x and %016x, expected one cluster", newest.ClusterId, candidate.ClusterId)
		}
		if candidate.GetVersion() > newest.GetVersion() {
			newest = candidate
		}
	}
	return newest, err
}

// identifyNodes returns the distinct nodes at addresses, in that order.
func identifyNodes(ctx context.Context, pool *transport.Pool, addresses []string) ([]*pb.NodeInfo, error) {
	described, err := callEachAddress(addresses, func(address string) (*pb.NodeInfo, error) {
		response, err := clustermap.DescribeNode(ctx, pool, transport.Target{Address: address}, &pb.DescribeNodeRequest{})
		return response.GetNode(), err
	})
	if err != nil {
		return nil, err
	}
	var nodes []*pb.NodeInfo
	for _, node := range described {
		i := slices.IndexFunc(nodes, func(other *pb.NodeInfo) bool { return other.Address == node.Address })
		if i < 0 {
			nodes = append(nodes, node)
		} else if nodes[i].Id != node.Id {
			return nil, fmt.Errorf("two nodes advertise the address %s", node.Address)
		}
	}
	return nodes, nil
}

// chooseClusterVersion returns the highest version that this binary and all nodes at addresses support.
func chooseClusterVersion(ctx context.Context, pool *transport.Pool, addresses []string) (uint32, error) {
	answers, err := callEachAddress(addresses, func(address string) (*pb.DescribeVersionsResponse, error) {
		return clustermap.DescribeVersions(ctx, pool, transport.Target{Address: address})
	})
	highest := uint32(version.Current.GetRange().Max)
	for _, answer := range answers {
		highest = min(highest, answer.GetSupported().GetMax())
	}
	return highest, err
}

// distributeFirstMap offers the map to the node with the least ID before any other. That node
// accepts one cluster only, which decides between concurrent calls.
func distributeFirstMap(ctx context.Context, pool *transport.Pool, first *pb.ClusterMap) error {
	arbiter := slices.MinFunc(first.Nodes, func(a, b *pb.NodeInfo) int { return cmp.Compare(a.Id, b.Id) })
	if _, err := offerMap(ctx, pool, arbiter.Address, first); err != nil {
		return fmt.Errorf("node %s: %w", arbiter.Address, err)
	}
	completeDistribution(ctx, pool, first)
	return nil
}

// completeDistribution gives current to those of its members that have no map. They dial no other node while their credentials
// lack the cluster ID. A member that misses this call joins once they have it, so failures are ignored.
func completeDistribution(ctx context.Context, pool *transport.Pool, current *pb.ClusterMap) {
	_, _ = callEachAddress(clustermap.ListAddresses(current), func(address string) (*pb.BootstrapResponse, error) {
		described, err := clustermap.DescribeNode(ctx, pool, transport.Target{Address: address}, &pb.DescribeNodeRequest{})
		if err != nil || described.MapVersion != 0 || !slices.ContainsFunc(current.Nodes, func(node *pb.NodeInfo) bool { return node.Id == described.Node.GetId() }) {
			return nil, err
		}
		return offerMap(ctx, pool, address, current)
	})
}

func offerMap(ctx context.Context, pool *transport.Pool, address string, offered *pb.ClusterMap) (*pb.BootstrapResponse, error) {
	return transport.Call(ctx, pool, transport.Target{Address: address}, bootstrapTimeout, pb.NewNodeClient,
		func(ctx context.Context, client pb.NodeClient) (*pb.BootstrapResponse, error) {
			return client.Bootstrap(ctx, &pb.BootstrapRequest{Map: offered})
		})
}

// callEachAddress runs all calls in parallel, and returns their replies and the first error.
func callEachAddress[Reply any](addresses []string, call func(address string) (Reply, error)) ([]Reply, error) {
	replies := make([]Reply, len(addresses))
	var calls errgroup.Group
	for i, address := range addresses {
		calls.Go(func() (err error) {
			if replies[i], err = call(address); err != nil {
				return fmt.Errorf("node %s: %w", address, err)
			}
			return nil
		})
	}
	return replies, calls.Wait()
}
