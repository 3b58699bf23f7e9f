package cli

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/internal/testing/workload"
)

func newBenchGeneratorCommand() *cobra.Command {
	var listen addressFlag
	var config workload.GeneratorConfig
	command := &cobra.Command{
		Use:   "generator",
		Short: "Generate a share of another benchmark's load and traffic",
		Long: `Wait for a benchmark that lists this address in --generators and has the same token. Load a share of
its organizations, send their traffic, check their answers, return the verdict and exit.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if config.Token = cmp.Or(config.Token, os.Getenv(tokenVariable)); config.Token == "" {
				return newUsageError("set --token or $%s", tokenVariable)
			}
			if config.HistoryPath == "" {
				directory, directoryErr := os.MkdirTemp("", "genswitch-generator-")
				if directoryErr != nil {
					return directoryErr
				}
				defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
				config.HistoryPath = filepath.Join(directory, "history")
			}
			listener, err := new(net.ListenConfig).Listen(command.Context(), "tcp", string(listen))
			if err != nil {
				return fmt.Errorf("--listen: %w", err)
			}
			config.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			return workload.ServeGenerator(command.Context(), listener, config)
		},
	}
	command.Flags().Var(&listen, "listen", "address to wait on; loopback if it has no host")
	command.Flags().StringVar(&config.Token, "token", "", "admin `TOKEN` of the cluster (or $"+tokenVariable+")")
	command.Flags().StringVar(&config.HistoryPath, "history", "", "`FILE` in which to keep this generator's history (default a temporary one)")
	markFlagsRequired(command, "listen")
	return command
}
