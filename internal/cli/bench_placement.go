package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/internal/testing/bench"
)

func newBenchResizeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "resize",
		Short: "Add, drain, destroy and restart nodes under live load, and check every answer",
		Long: `Under live load, and while one build follows another: grow the cluster to four times its nodes, drain
the original ones, destroy the leader of the control group, and restart the rest one by one. Each step
lasts until the cluster is healthy and its replicas are within 15% of even. Then run the main job.`,
	}
	var f benchFlags
	f.attachRun(command, "resize", func(ctx context.Context) (benchResult, error) { return bench.RunResize(ctx, f.config) })
	return command
}

func newBenchCoordinationCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "coordination",
		Short: "Measure the idle cost, the gate, rollback and failover of many nodes and partitions",
		Long: `Start a cluster without documents. Time the gate, cutover and rollback; measure the processor time,
traffic and memory of the idle processes for --serve; and time a request to all partitions after one
node is stopped, killed or paused.`,
	}
	var f benchFlags
	f.attachRun(command, "coordination", func(ctx context.Context) (benchResult, error) { return bench.RunCoordination(ctx, f.config) })
	return command
}
