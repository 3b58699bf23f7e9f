package transfer

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAlignedTableEndsTheImport(t *testing.T) {
	for name, input := range map[string]string{
		"psql":               " id | body  \n----+-------\n  1 | first+\n    | last\n(1 row)\n",
		"psql, one column":   " id \n----\n  1\n",
		"sqlcmd with spaces": "id   ,body  \r\n-----,------\r\n    1,first \r\n",
		"Markdown, one dash": "| id | body |\n| - | :-: |\n| 1 | first |\n",
		"Markdown, no edges": "id|body\n-|-\n1|first\n",
		"Markdown":           "|id|body|\n|:--|---|\n|1|first|\n",
	} {
		t.Run(name, func(t *testing.T) {
			mock := startMockBulk(t)
			_, err := importReader(t.Context(), mock.api, strings.NewReader(input), newImportOptions(t, FormatCSV))
			require.ErrorContains(t, err, "table for display")
			require.Empty(t, mock.lines)
		})
	}
}

func TestDashesBelowUnpaddedHeaderAreSkipped(t *testing.T) {
	requireLines(t, newImportOptions(t, FormatCSV), "id,title\r\n--,-----\r\n1,-----\r\n2,b\r\n", formatTitleLine("1", "-----"), formatTitleLine("2", "b"))
}
