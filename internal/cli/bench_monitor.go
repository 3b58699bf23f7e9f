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
counters of the machine, its node and its router, and the time of one fsync. It needs no token.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := monitor.CheckSampling(command.Context()); err != nil {
				return fmt.Errorf("sample this machine: %w", err)
			}
			server, err := startDiagnosticServer(string(listen), &monitor, slog.Default())
			if err != nil {
				return fmt.Errorf("--listen: %w", err)
			}
			<-command.Context().Done()
			return server.Close()
		},
	}
	command.Flags().Var(&listen, "listen", "address to serve on; loopback if it has no host")
	command.Flags().StringVar(&monitor.ProbeDirectory, "probe-dir", "", "`DIR` on the disk whose syncs are timed (default $TMPDIR)")
	command.Flags().StringVar(&monitor.NodePIDPath, "node-pid-file", "", "`FILE` with the process ID of this machine's node")
	command.Flags().StringVar(&monitor.RouterPIDPath, "router-pid-file", "", "`FILE` with the process ID of this machine's router")
	markFlagsRequired(command, "listen")
	return command
}
