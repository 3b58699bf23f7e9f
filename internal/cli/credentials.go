package cli

import (
	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/internal/transport"
)

func newCredentialsCommand() *cobra.Command {
	return newParentCommand("credentials", "Manage a cluster's TLS credentials and admin token", &cobra.Command{
		Use:   "create DIR",
		Short: "Write a new cluster's TLS credentials and admin token",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := transport.CreateCredentials(arguments[0]); err != nil {
				return err
			}
			command.Printf("Wrote credentials to %s. Keep them outside every data directory.\n", arguments[0])
			return nil
		},
	})
}
