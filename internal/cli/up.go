package cli

import (
	"fmt"
	"maps"
	"path/filepath"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

const defaultBasePort = 7700

func newUpCommand() *cobra.Command {
	config := localcluster.Config{CopyBinary: true}
	var partitioning partitioningFlags
	var output *printer
	var backupRootURLs []string
	command := &cobra.Command{
		Use:   "up",
		Short: "Start a whole cluster on loopback, or restart the one in --data-dir",
		Long: `Start a whole cluster on loopback, one process for each node and router, or restart the one in
--data-dir with its stored shape. Once it answers, its token, addresses and process IDs are in
cluster.json. SIGINT or SIGTERM stops the processes. One that dies is reported, not restarted.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := checkPositiveFlags(command, "nodes", "routers", "partitions"); err != nil {
				return err
			}
			config.PartitionCount, config.SplitOrgs = partitioning.partitionCount, partitioning.splitOrgs
			config.InitArguments = formatSplitLimits(command)
			if _, err := parseRepositoryURLs("--backup-root", backupRootURLs...); err != nil {
				return err
			}
			config.NodeArguments = append(config.NodeArguments, "--backup-root", strings.Join(backupRootURLs, ","))
			return runCluster(output, config)
		},
	}
	partitioning.registerFlags(command)
	command.Flags().StringVar(&config.DataDirectory, "data-dir", "", "`DIR` for the credentials, the logs and each node's data")
	command.Flags().IntVar(&config.NodeCount, "nodes", localcluster.DefaultNodeCount, "number of data nodes")
	command.Flags().IntVar(&config.RouterCount, "routers", localcluster.DefaultRouterCount, "number of routers")
	command.Flags().IntVar(&config.BasePort, "base-port", defaultBasePort, "first of the consecutive ports, routers first; 0 chooses free ports")
	command.Flags().StringArrayVar(&config.NodeArguments, "node-flag", nil, "for benchmarks: an extra `FLAG` for every node")
	command.Flags().Lookup("node-flag").Hidden = true
	command.Flags().StringSliceVar(&backupRootURLs, "backup-root", []string{"file:///"}, backupRootUsage)
	markFlagsRequired(command, "data-dir")
	output = registerJSONFlag(command)
	return command
}

func runCluster(output *printer, config localcluster.Config) error {
	command := output.command
	var reportMutex sync.Mutex
	config.OnExit = func(process *localcluster.Process, err error) {
		reportMutex.Lock()
		defer reportMutex.Unlock()
		command.PrintErrf("%s (%s) exited and is not restarted: %v; see %s\n", process.Name, process.Address, err, process.LogPath)
	}
	ctx := command.Context()
	cluster, err := localcluster.Start(ctx, config)
	if err != nil {
		if ctx.Err() != nil {
			return nil // A signal during startup is an ordinary stop.
		}
		return err
	}

	reportMutex.Lock()
	reportIgnoredFlags(command, config, cluster.Layout)
	var rows table
	for _, process := range cluster.GetProcesses() {
		rows = append(rows, []string{process.Name, process.Address, fmt.Sprint("pid ", process.GetPID()), process.LogPath})
	}
	manifestPath := filepath.Join(cluster.Directory, localcluster.ManifestFileName)
	rows = append(rows,
		[]string{fmt.Sprintf("Ready at %s. The admin token is in %s. Press Ctrl-C to stop.", cluster.GetRouterURLs()[0], manifestPath)},
		[]string{fmt.Sprintf("The console is at %s/console/", cluster.GetRouterURLs()[0])})
	// A closed standard output is no reason to stop the cluster.
	_ = output.printResult(map[string]any{"routers": cluster.GetRouterURLs(), "manifest": manifestPath}, rows)
	reportMutex.Unlock()

	<-ctx.Done()
	if err := cluster.Stop(); err != nil {
		return err
	}
	command.PrintErrln("Stopped. The same command restarts the cluster.")
	return nil
}

// reportIgnoredFlags warns about each flag that the stored layout of an existing cluster overrode.
func reportIgnoredFlags(command *cobra.Command, config localcluster.Config, layout localcluster.Layout) {
	for _, flag := range []struct {
		name    string
		differs bool
	}{
		{"nodes", config.NodeCount != layout.NodeCount},
		{"routers", config.RouterCount != layout.RouterCount},
		{"partitions", config.PartitionCount != layout.PartitionCount},
		{"split-org", !maps.Equal(config.SplitOrgs, layout.SplitOrgs)},
		{"base-port", config.BasePort != 0 && config.BasePort != layout.BasePort},
	} {
		if flag.differs && command.Flags().Changed(flag.name) {
			command.PrintErrf("Warning: --%s is ignored: the cluster in %s keeps its stored shape.\n", flag.name, config.DataDirectory)
		}
	}
}
