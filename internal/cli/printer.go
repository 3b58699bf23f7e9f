package cli

import (
	"encoding/json"
	"errors"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/client"
)

// printer writes a command's result to its standard output, as text or as one JSON value.
type printer struct {
	command  *cobra.Command
	usesJSON bool
}

// table is rows of cells. An empty row separates sections that are aligned independently.
type table [][]string

// printResult prints value with --json, and otherwise rows.
func (p *printer) printResult(value any, rows table) error {
	if p.usesJSON {
		encoder := json.NewEncoder(p.command.OutOrStdout())
		encoder.SetIndent("", "  ")
		encoder.SetEscapeHTML(false)
		return encoder.Encode(value)
	}
	writer := tabwriter.NewWriter(p.command.OutOrStdout(), 0, 0, 2, ' ', 0)
	for _, row := range rows {
		if _, err := io.WriteString(writer, strings.Join(row, "\t")+"\n"); err != nil {
			return err
		}
	}
	return writer.Flush()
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
	rows := table{{"CHECK", "RESULT", "DETAIL"}}
	for _, check := range checks {
		result := "FAILED"
		if check.Passed {
			result = "passed"
		}
		rows = append(rows, []string{check.Name, result, check.Detail})
	}
	return rows
}
