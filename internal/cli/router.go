package cli

import (
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/internal/router"
	"github.com/genswitch/genswitch/internal/transport"
)

func newRouterCommand() *cobra.Command {
	var flags serverFlags
	command := &cobra.Command{
		Use:   "router",
		Short: "Run one stateless router, which serves the HTTP API",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.runServer(command, func(credentials *transport.Credentials, logger *slog.Logger) error {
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
