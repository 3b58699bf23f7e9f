package cli

import (
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/control"
)

// minDeadNodeTimeout is longer than an election and a round of status calls.
const minDeadNodeTimeout = 2 * time.Second

// placementFlags are the flags of init that limit automatic placement.
type placementFlags struct {
	deadNodeTimeout                 time.Duration
	movesPerNode, hotReadsPerSecond int
}

func (f *placementFlags) registerFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.DurationVar(&f.deadNodeTimeout, "dead-node-timeout", control.DefaultDeadNodeTimeout, "how long a node is unreachable before its replicas are replaced")
	flags.IntVar(&f.movesPerNode, "moves-per-node", control.DefaultMovesPerNode, "replicas that move to, and from, one node at a time")
	flags.IntVar(&f.hotReadsPerSecond, "hot-reads-per-second", 0, "reads on a node above which its busy partitions get read-only replicas; each 0.25 ms of a search counts as one more (default 1200 for each core)")
}

func (f *placementFlags) buildPolicy(command *cobra.Command) (*pb.PlacementPolicy, error) {
	if f.deadNodeTimeout < minDeadNodeTimeout {
		return nil, newUsageError("--dead-node-timeout %s: expected at least %s", f.deadNodeTimeout, minDeadNodeTimeout)
	}
	return &pb.PlacementPolicy{
		DeadNodeTimeoutMilliseconds: uint64(f.deadNodeTimeout.Milliseconds()),
		MovesPerNode:                uint32(min(f.movesPerNode, math.MaxInt32)), HotReadsPerSecond: uint32(min(f.hotReadsPerSecond, math.MaxInt32)),
	}, checkPositiveFlags(command, "moves-per-node", "hot-reads-per-second")
}
