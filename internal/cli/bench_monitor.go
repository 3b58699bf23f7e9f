package cli

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/internal/testing/bench"
)

func newBenchMonitorCommand() *cobra.Command {
	var listen addressFlag
	var monitor bench.MachineMonitor
	command := &cobra.Command{
		Use:   "monitor",
		Short: "Report this machine's use of cores, disk and network to a benchmark",
		Long: `Answer a benchmark that lists this address in --monitors, until interrupted. Each answer has the
counters of the machine, its node and its router, and the time of one fsync. It needs no token,
also for the CPU profiles and the warnings that its flags make available.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := monitor.CheckSampling(command.Context()); err != nil {
				return fmt.Errorf("sample this machine: %w", err)
			}
			server, err := startDiagnosticServer(string(listen), monitor.NewHandler(), slog.Default())
			if err != nil {
				return fmt.Errorf("--listen: %w", err)
			}
			monitor.ProbePeer(command.Context())
			return server.Close()
		},
	}
	command.Flags().Var(&listen, "listen", "address to serve on; loopback if it has no host")
	command.Flags().StringVar(&monitor.ProbeDirectory, "probe-dir", "", "`DIR` on the disk whose syncs are timed (default $TMPDIR)")
	command.Flags().StringVar(&monitor.NodePIDPath, "node-pid-file", "", "`FILE` with the process ID of this machine's node")
	command.Flags().StringVar(&monitor.RouterPIDPath, "router-pid-file", "", "`FILE` with the process ID of this machine's router")
	command.Flags().StringVar(&monitor.DataDirectory, "node-data-dir", "", "`DIR` of the node, whose files are measured")
	command.Flags().StringVar(&monitor.MetricsAddress, "node-metrics", "", "`ADDRESS` of the node's metrics")
	command.Flags().StringVar(&monitor.NodeProfileAddress, "node-pprof", "", "`ADDRESS` of the node's pprof")
	command.Flags().StringVar(&monitor.RouterProfileAddress, "router-pprof", "", "`ADDRESS` of the router's pprof")
	command.Flags().StringArrayVar(&monitor.LogPaths, "log-file", nil, "`FILE` whose warnings are reported (repeatable)")
	command.Flags().StringVar(&monitor.PeerAddress, "peer", "", "`ADDRESS` of another machine's monitor, to which round trips are timed")
	markFlagsRequired(command, "listen")
	return command
}
