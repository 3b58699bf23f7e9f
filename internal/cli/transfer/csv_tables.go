package transfer

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"unicode/utf8"
)

var errAlignedTable = errors.New("the dashes below the header show a table for display, whose cells can be padded, wrapped or truncated; export CSV, as with psql --csv")

// isHeaderRule reports whether candidate is the line that database shells draw below a header. In Markdown, one dash is enough.
func (t *csvTable) isHeaderRule(candidate row) bool {
	hasDashes := bytes.Contains(candidate.text, []byte("--")) || t.rows.delimiter == '|' && bytes.ContainsRune(candidate.text, '-')
	return hasDashes && len(bytes.Trim(candidate.text, "-+: "+string(t.rows.delimiter))) == 0
}

// underlinesNames reports whether each cell is as wide as its column's name, as from sqlcmd -W, which pads no cell.
func (t *csvTable) underlinesNames(cells []string) bool {
	return slices.EqualFunc(cells, t.header.names, func(cell, name string) bool {
		return cell == strings.Repeat("-", utf8.RuneCountInString(strings.TrimSpace(name)))
	})
}
