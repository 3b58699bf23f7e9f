package transfer

import (
	"bytes"
	"errors"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

var (
	errPossibleTitle = errors.New("the row may be the title of a further file; delete it, or import it as NDJSON if it is a document")
	firstWord        = regexp.MustCompile(`^\PL*\pL*=?`)
	principalList    = regexp.MustCompile(`^\W*(user:\S|group:\S|everyone\b)`)
)

// titleLines are the non-blank lines above the header, which concatenated exports repeat.
type titleLines []string

// isAppendedTo reports whether lastCell may end with the first title of the next export. Titles can differ, as in a date.
func (t titleLines) isAppendedTo(lastCell string) bool {
	return strings.Contains(lastCell, byteOrderMark) || len(t) > 0 && strings.Contains(lastCell, firstWord.FindString(t[0]))
}

// haveFirstWordOf reports whether a title starts with the text of firstCell up to its first space.
func (t titleLines) haveFirstWordOf(firstCell string) bool {
	word, _, _ := strings.Cut(firstCell, " ")
	return slices.ContainsFunc(t, func(title string) bool {
		return strings.TrimLeft(firstWord.FindString(title), `"`) == strings.TrimSuffix(word, ":")
	})
}

// classifyLinesAbove separates the lines above the header into titles and refused rows, such as a sorted file has there.
func (l *rowLayout) classifyLinesAbove(lines [][]byte) (titles titleLines, misplaced []record) {
	for index, line := range lines {
		reader := newCSVReader(bytes.NewReader(line), l.delimiter, false)
		reader.LazyQuotes = true
		// With LazyQuotes, only an empty line is an error.
		cells, _ := reader.Read()
		if lineNumber := int64(index + 1); l.resemblesRow(cells) {
			refused := record{lineNumber: lineNumber, text: line}
			refused.setInvalid(errors.New("the row is above the header; move the header to the first line, or delete the row if it is a title"))
			misplaced = append(misplaced, refused)
		} else if !areBlank(cells) {
			title := string(bytes.TrimSpace(line))
			if titles = append(titles, title); l.options.OnTitle != nil && !strings.HasPrefix(cells[0], "sep=") {
				l.options.OnTitle(lineNumber, title)
			}
		}
	}
	return titles, misplaced
}

// resemblesRow tells a row from a title, which a spreadsheet pads with empty cells, and which can have a label and a value.
func (l *rowLayout) resemblesRow(cells []string) bool {
	if len(cells) < l.columnCount {
		return false
	}
	id, valueCount := l.getTrimmedCell(cells, columnID), len(slices.DeleteFunc(slices.Clone(cells), isBlank))
	isTypicalID := strings.ContainsFunc(id, unicode.IsDigit) && !strings.ContainsFunc(id, unicode.IsSpace)
	return valueCount > 1 && isTypicalID || id != "" && valueCount > max(2, l.columnCount/2) || slices.ContainsFunc(cells, principalList.MatchString)
}
