package cli

import (
	"context"
	"encoding/json"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/client"
)

func newOrgRepairCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "repair ORG --stuck-version N",
		Short: "Replace a register that is stuck at a mistaken version",
		Long: `Read one bulk line from standard input, and apply it although its version is lower, if its content,
ACL or membership is at the stuck version.`,
		Example: `  echo '{"op": "set_acl", "id": "t-17", "version": 4, "allow": ["group:agents"]}' |
    genswitch org repair acme --stuck-version 1767225600000`,
		Args: cobra.ExactArgs(1),
	}
	stuckVersion := command.Flags().Int64("stuck-version", 0, "the version that the register must have now")
	markFlagsRequired(command, "stuck-version")
	return configureClientCommand(command, func(ctx context.Context, call clientCall) error {
		write, decoder := client.Operation{Org: call.arguments[0]}, json.NewDecoder(command.InOrStdin())
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&write); err != nil {
			return newUsageError("standard input is not a bulk line: %w", err)
		}
		if write.Org != call.arguments[0] {
			return newUsageError("org of the line is %q, expected %q", write.Org, call.arguments[0])
		}
		result, err := call.client.RepairRegister(ctx, *stuckVersion, write)
		if err != nil {
			return err
		}
		return call.printResult(result, table{{"RESULT", "VERSION", "POSITION"}, {result.Result, strconv.FormatInt(result.Version, 10), result.Position}})
	})
}
