package transfer

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// A cell that could name a column has at most maxColumnNameLength characters.
const maxColumnNameLength = 48

// secondHeaderDetector finds the header of a concatenated file in a file of text columns, whatever its language. The bytes of such
// a header are also a valid row, so the detector refuses the doubtful file: reading on would publish cells under the wrong columns.
type secondHeaderDetector struct {
	rowCount, candidateCount int64
	// first is the first row that could be a header. isFollowed means that it is not the last row.
	first      row
	isFollowed bool
}

// addRow takes each valid row of table.
func (d *secondHeaderDetector) addRow(table *csvTable, next row) {
	d.rowCount, d.isFollowed = d.rowCount+1, d.candidateCount > 0
	if table.couldBeHeader(next) {
		if d.candidateCount++; d.candidateCount == 1 {
			d.first = next
		}
	}
}

// checkRows accepts a file in which most rows could be headers, since those are then its data.
func (d *secondHeaderDetector) checkRows() error {
	if !d.isFollowed || 2*d.candidateCount > d.rowCount {
		return nil
	}
	return newLineError(d.first.lineNumber, fmt.Errorf("%.60q could be the header of a second file, whose cells would be read under the wrong columns; "+
		"pass each file as its own argument, or --single-header if the row is a document", d.first.text))
}

// couldBeHeader reports whether the ID of candidate has no digit, and each named column has a short text with a letter that is no sentence.
func (t *csvTable) couldBeHeader(candidate row) bool {
	// An ACL column refuses a header by itself, and a file of IDs alone has no text to misread.
	if t.layout.options.HasSingleHeader || t.layout.hasACLColumn() || len(t.header.names) < 2 || strings.ContainsFunc(candidate.cells[t.rows.idIndex], unicode.IsDigit) {
		return false
	}
	for i, cell := range candidate.cells[:min(len(candidate.cells), len(t.header.names))] {
		cell = strings.TrimSpace(cell)
		// An abbreviation such as "Nr." is one word.
		isSentence := strings.Count(cell, " ") > 1 && strings.HasSuffix(cell, ".")
		if strings.TrimSpace(t.header.names[i]) != "" && (isSentence || utf8.RuneCountInString(cell) > maxColumnNameLength || !strings.ContainsFunc(cell, unicode.IsLetter)) {
			return false
		}
	}
	return true
}
