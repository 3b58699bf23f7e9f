package cli

import (
	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/internal/cluster/transport"
)

func newCredentialsCommand() *cobra.Command {
	create := &cobra.Command{Use: "create DIR", Short: "Write a new cluster's TLS credentials and admin token", Args: cobra.ExactArgs(1)}
	output := registerJSONFlag(create)
	create.RunE = func(_ *cobra.Command, arguments []string) error {
		if err := transport.CreateCredentials(arguments[0]); err != nil {
			return err
		}
		return output.printResult(map[string]string{"directory": arguments[0]},
			table{{"Wrote credentials to " + arguments[0] + ". Keep them outside every data directory."}})
	}
	return newParentCommand("credentials", "Manage a cluster's TLS credentials and admin token", create)
}
