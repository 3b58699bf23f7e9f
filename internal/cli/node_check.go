package cli

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

const nodeCheckTimeout = 10 * time.Second

func newNodeCheckCommand() *cobra.Command {
	var flags memberFlags
	var output *printer
	command := &cobra.Command{
		Use:   "check",
		Short: `Run "cluster --check" without a router or a token, as a probe does`,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			credentials, err := flags.loadCredentials()
			if err != nil {
				return err
			}
			pool := transport.NewPool(credentials)
			defer pool.Close()
			var watching sync.WaitGroup
			defer watching.Wait()
			ctx, cancel := context.WithTimeout(command.Context(), nodeCheckTimeout)
			defer cancel()
			watcher := clustermap.NewWatcher(pool, flags.join, slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)))
			watching.Go(func() { watcher.Run(ctx) })
			current, err := watcher.WaitForMap(ctx, 0)
			if err != nil {
				return fmt.Errorf("no node of --join answered with the cluster map; run init, and add the file %s to the credentials: %w", transport.ClusterIDFileName, err)
			}
			return printCluster(output, current.CollectStatus(ctx, pool, watcher.GetSeeds()...), true)
		},
	}
	flags.registerFlags(command)
	output = registerJSONFlag(command)
	return command
}
