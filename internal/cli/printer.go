package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/client"
)

// printer writes a command's result to its standard output, as text or as one JSON value.
type printer struct {
	command  *cobra.Command
	usesJSON bool
}

// jsonOutput is the standard output of a command with --json. Run prints the error to it if nothing else was written.
type jsonOutput struct {
	io.Writer
	hasValue bool
}

func (o *jsonOutput) Write(data []byte) (int, error) {
	o.hasValue = true
	return o.Writer.Write(data)
}

func registerJSONFlag(command *cobra.Command) *printer {
	output := &printer{command: command}
	command.Flags().BoolVar(&output.usesJSON, "json", false, "print the result as JSON")
	return output
}

// printResult prints value with --json, and otherwise rows.
func (p *printer) printResult(value any, rows table) error {
	if p.usesJSON {
		encoder := json.NewEncoder(p.command.OutOrStdout())
		encoder.SetIndent("", "  ")
		encoder.SetEscapeHTML(false)
		return encoder.Encode(value)
	}
	return rows.writeText(p.command.OutOrStdout())
}

// printErrorResponse prints the API's error response in err, if there is one, and returns err.
func (p *printer) printErrorResponse(err error) error {
	if response, ok := errors.AsType[*client.Error](err); ok {
		return errors.Join(err, p.printResult(response, formatChecks(response.Checks)))
	}
	return err
}

func formatChecks(checks []client.Check) table {
	if len(checks) == 0 {
		return nil
	}
	rows := table{{"CHECK", "RESULT", "MEASURED", "THRESHOLD", "DETAIL"}}
	for _, check := range checks {
		result := "FAILED"
		if check.Passed {
			result = "passed"
		}
		measured, threshold := "-", fmt.Sprintf("%v %s", check.Threshold, check.Unit)
		if check.Measured != nil {
			measured = fmt.Sprintf("%v %s", *check.Measured, check.Unit)
		}
		if check.Threshold > 0 {
			threshold = "under " + threshold
		}
		rows = append(rows, []string{check.Name, result, measured, threshold, check.Detail})
	}
	return rows
}
