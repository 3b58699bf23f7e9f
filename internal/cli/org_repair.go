package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxRepairLineBytes is the router's limit for the whole request.
const maxRepairLineBytes = 64 << 20

// readRepairLine returns the single JSON object of input verbatim, so that the router sees every field that it would refuse.
func readRepairLine(input io.Reader, org string) ([]byte, error) {
	line, err := io.ReadAll(io.LimitReader(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), maxRepairLineBytes+1))
	if err != nil {
		return nil, fmt.Errorf("read standard input: %w", err)
	}
	if len(line) > maxRepairLineBytes {
		return nil, newUsageError("standard input exceeds the limit of %d bytes", maxRepairLineBytes)
	}
	fields := struct{ Org string }{org}
	if err := json.Unmarshal(line, &fields); err != nil {
		return nil, newUsageError("standard input is not a single bulk line: %w", err)
	}
	if fields.Org != org {
		return nil, newUsageError("org of the line is %q, expected %q", fields.Org, org)
	}
	return line, nil
}

func newOrgRepairCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "repair ORG --stuck-version N",
		Short: "Replace a register that is stuck at a mistaken version",
		Long: `Read one bulk line from standard input, and apply it although its version is lower, if its content,
ACL or membership is at the stuck version. A repair that could undo another write is refused, unless
--min-stuck-version includes that write in the mistake.`,
		Example: `  echo '{"op": "set_acl", "id": "t-17", "version": 4, "allow": ["group:agents"]}' |
    genswitch org repair acme --stuck-version 1767225600000`,
		Args: cobra.ExactArgs(1),
	}
	stuckVersion := command.Flags().Int64("stuck-version", 0, "the version that the register must have now")
	minStuckVersion := command.Flags().Int64("min-stuck-version", 0, "the lowest mistaken version, if there may be several")
	markFlagsRequired(command, "stuck-version")
	return configureClientCommand(command, func(ctx context.Context, call clientCall) error {
		line, err := readRepairLine(command.InOrStdin(), call.arguments[0])
		if err != nil {
			return err
		}
		result, err := call.client.RepairWithLine(ctx, call.arguments[0], *minStuckVersion, *stuckVersion, line)
		if err != nil {
			return err
		}
		header, row := []string{"RESULT", "VERSION", "POSITION"}, []string{result.Result, strconv.FormatInt(result.Version, 10), result.Position}
		if result.LostVersion != 0 {
			header, row = append(header, "LOST VERSION"), append(row, strconv.FormatInt(result.LostVersion, 10))
		}
		return call.printResult(result, table{header, row})
	})
}
