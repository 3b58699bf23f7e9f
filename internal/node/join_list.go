package node

import (
	"context"
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

// expandJoinList replaces each name that has several addresses by those that have a node. A name stands for one machine, which
// may listen on only one of them, unless several nodes answer or join has fewer than minNodeCount names.
func expandJoinList(ctx context.Context, pool *transport.Pool, lookupHost clustermap.LookupFunc, join []string, minNodeCount int) []string {
	expanded, _ := callEachAddress(join, func(name string) ([]string, error) {
		addresses := clustermap.ExpandSeeds(ctx, lookupHost, []string{name})[0]
		if len(addresses) == 1 {
			return addresses, nil
		}
		// The caller reports the failure of a silent address that is returned.
		responses, _ := callEachAddress(addresses, func(address string) (*pb.DescribeNodeResponse, error) {
			return clustermap.DescribeNode(ctx, pool, transport.Target{Address: address}, &pb.DescribeNodeRequest{})
		})
		var answering []string
		nodeIDs := map[uint64]bool{}
		for i, response := range responses {
			if response != nil {
				answering, nodeIDs[response.Node.GetId()] = append(answering, addresses[i]), true
			}
		}
		switch {
		case len(answering) == 0:
			// The name would reach only one of the nodes that may be starting.
			return addresses, nil
		case len(nodeIDs) == 1 && len(join) >= minNodeCount:
			return answering, nil
		}
		return append(answering, listAwaitedAddresses(addresses, answering)...), nil
	})
	return slices.Concat(expanded...)
}

// listAwaitedAddresses returns the silent addresses of the address families that have an answer, unless one of those has no silent address.
func listAwaitedAddresses(addresses, answering []string) (awaited []string) {
	for _, family := range clustermap.GroupByFamily(addresses) {
		silent := slices.DeleteFunc(slices.Clone(family), func(address string) bool { return slices.Contains(answering, address) })
		if len(silent) == len(family) {
			continue
		} else if len(silent) == 0 {
			return nil
		}
		awaited = append(awaited, silent...)
	}
	return awaited
}
