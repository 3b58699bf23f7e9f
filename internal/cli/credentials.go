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
	return newParentCommand("credentials", "Manage a cluster's TLS credentials and admin token", create, newRotateCommand())
}

func newRotateCommand() *cobra.Command {
	command := newParentCommand("rotate", "Replace the internal certificate and its authority while the cluster serves",
		newRotationStepCommand("prepare", "Step 1: also trust a new authority", transport.PrepareRotation, "run `genswitch credentials rotate switch`"),
		newRotationStepCommand("switch", "Step 2: present the new certificate", transport.SwitchRotation, "run `genswitch credentials rotate finish`"),
		newRotationStepCommand("finish", "Step 3: stop trusting the old authority", transport.FinishRotation, "the old certificate is refused everywhere"))
	command.Long = `Each of the three steps changes one copy of the credentials. Copy that directory to every machine, and wait until all nodes
and routers report its fingerprint, before the next step. They reload it within a second. Tokens stay valid.
Every prepare generates a new key, which replaces that of an unfinished rotation.`
	return command
}

func newRotationStepCommand(name, summary string, runStep func(directory string) error, sequel string) *cobra.Command {
	command := &cobra.Command{Use: name + " DIR", Short: summary, Args: cobra.ExactArgs(1)}
	output := registerJSONFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if err := runStep(arguments[0]); err != nil {
			return err
		}
		credentials, err := transport.LoadCredentials(arguments[0])
		if err != nil {
			return err
		}
		command.PrintErrf("Copy %s to every machine. Once all nodes and routers report this fingerprint, %s.\n", arguments[0], sequel)
		return output.printResult(map[string]string{"fingerprint": credentials.GetFingerprint()}, table{{credentials.GetFingerprint()}})
	}
	return command
}
