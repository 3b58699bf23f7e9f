package cli

import (
	"log/slog"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/internal/router"
	"github.com/genswitch/genswitch/internal/transport"
)

const routerBallastBytes = 32 << 20

func newRouterCommand() *cobra.Command {
	var flags serverFlags
	command := &cobra.Command{
		Use:   "router",
		Short: "Run one stateless router, which serves the HTTP API",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.runServer(command, func(credentials *transport.Credentials, logger *slog.Logger) error {
				// A router keeps only a few MiB alive, so the collector would run dozens of times a second.
				// This raises its target, and is never touched, so it takes no physical memory itself.
				defer runtime.KeepAlive(make([]byte, routerBallastBytes))
				return router.Run(command.Context(), router.Config{
					Listen:      string(flags.listen),
					Join:        flags.join,
					Credentials: credentials,
					Logger:      logger,
				})
			})
		},
	}
	flags.registerFlags(command)
	return command
}
