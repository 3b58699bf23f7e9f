package cli

import (
	"bufio"
	"io"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/width"
)

const (
	columnGap        = 2
	maxCellRuneCount = 60
)

// table is rows of cells. An empty row separates sections that are aligned independently.
type table [][]string

// writeText aligns each column over the consecutive rows in which another cell follows it.
// text/tabwriter would count a CJK character as one column.
func (t table) writeText(w io.Writer) error {
	output := bufio.NewWriter(w)
	// widths has an element for each column whose run of rows has begun.
	var widths []int
	var line []byte
	for i, row := range t {
		widths, line = widths[:min(len(widths), max(len(row)-1, 0))], line[:0]
		for column, cell := range row {
			if line = append(line, cell...); column == len(row)-1 {
				break
			}
			if column == len(widths) {
				widths = append(widths, t[i:].measureColumn(column))
			}
			for range widths[column] - measureText(cell) + columnGap {
				line = append(line, ' ')
			}
		}
		line = append(line, '\n')
		if _, err := output.Write(line); err != nil {
			return err
		}
	}
	return output.Flush()
}

func (t table) measureColumn(column int) (maxWidth int) {
	for i := 0; i < len(t) && column < len(t[i])-1; i++ {
		maxWidth = max(maxWidth, measureText(t[i][column]))
	}
	return maxWidth
}

// measureText returns the number of terminal columns that text takes.
func measureText(text string) (columnCount int) {
	for _, character := range text {
		if character < utf8.RuneSelf {
			columnCount++
		} else if kind := width.LookupRune(character).Kind(); kind == width.EastAsianWide || kind == width.EastAsianFullwidth {
			columnCount += 2
		} else if !unicode.Is(unicode.Mn, character) {
			columnCount++
		}
	}
	return columnCount
}

// formatCell shortens text that came from users, and escapes what a terminal would interpret.
func formatCell(text string) string {
	if len(text) <= maxCellRuneCount && !strings.ContainsFunc(text, func(character rune) bool { return character < ' ' || character > '~' }) {
		return text
	}
	var cell strings.Builder
	runeCount := 0
	for _, character := range text {
		switch runeCount++; {
		case runeCount > maxCellRuneCount:
			return cell.String() + "..."
		case strconv.IsGraphic(character):
			cell.WriteRune(character)
		default:
			cell.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return cell.String()
}

// escapeText escapes what a terminal would interpret, like formatCell, but does not shorten text.
func escapeText(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		escaped.WriteString(formatCell(string(character)))
	}
	return escaped.String()
}
