package cli

import (
	"errors"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/internal/router"
)

const routerBallastBytes = 32 << 20

func newRouterCommand() *cobra.Command {
	var flags serverFlags
	var config router.Config
	command := &cobra.Command{
		Use:   "router",
		Short: "Run one stateless router, which serves the HTTP API",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if config.SlowSearchThreshold < 0 {
				return newUsageError("--slow-search %s must not be negative", config.SlowSearchThreshold)
			}
			return flags.runServer(command, urgentLogReserveBytes, func(environment serverEnvironment) error {
				// A router keeps only a few MiB alive, so the collector would run dozens of times a second.
				// This raises its target, and is never touched, so it takes no physical memory itself.
				defer runtime.KeepAlive(make([]byte, routerBallastBytes))
				reserveHugeHeap(4 * routerBallastBytes)
				config.Listen, config.Join, config.Credentials = string(flags.listen), flags.join, environment.credentials
				config.Logger, config.AuditLogger, config.Metrics = environment.logger, environment.auditLogger, environment.metrics
				config.UrgentAuditLogger = environment.urgentAuditLogger
				err := router.Run(command.Context(), config)
				if errors.Is(err, router.ErrPlainHTTP) {
					return newUsageError("%w: set --tls-cert and --tls-key, or --allow-plain-http", err)
				}
				return err
			})
		},
	}
	flags.registerFlags(command)
	command.Flags().StringVar(&config.CertificateFile, "tls-cert", "", "PEM `FILE` with the certificate chain for HTTPS; it is reread when it changes")
	command.Flags().StringVar(&config.KeyFile, "tls-key", "", "PEM `FILE` with the private key of --tls-cert")
	command.Flags().BoolVar(&config.AllowsPlainHTTP, "allow-plain-http", false, "listen beyond loopback without TLS, as behind a proxy that ends TLS")
	command.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	command.MarkFlagsMutuallyExclusive("tls-cert", "allow-plain-http")
	command.Flags().BoolVar(&config.UsesReadBarriers, "read-barriers", false, "add a round trip to each search, in exchange for fewer messages and faster writes")
	command.Flags().DurationVar(&config.SlowSearchThreshold, "slow-search", router.DefaultSlowSearchThreshold,
		"log the profiles of searches that take this long, about one a second at most; 0 disables that")
	return command
}
