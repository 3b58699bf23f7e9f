package transfer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
)

// maxHeaderLine is the last line on which the header is looked for. Reports have titles above it.
const maxHeaderLine = 20

var usualDelimiters = []rune{',', ';', '\t', '|'}

type csvSource struct {
	rows   rowReader
	layout *rowLayout
	// titleLines are the lines above the header, which concatenated exports repeat.
	titleLines []string
}

// newCSVSource reads up to the header: the first line with an id column.
func newCSVSource(input *bufio.Reader, options *SourceOptions) (*csvSource, error) {
	var titleLines []string
	for lineNumber := int64(1); lineNumber <= maxHeaderLine; lineNumber++ {
		line, err := input.ReadSlice('\n')
		if err != nil && err != io.EOF && !errors.Is(err, bufio.ErrBufferFull) {
			return nil, newLineError(lineNumber, err)
		}
		if bytes.ContainsRune(bytes.TrimSpace(line), '\r') {
			return nil, newLineError(lineNumber, errBareCR)
		}
		header, delimiter := parseHeader(line, options)
		if header == nil {
			titleLines = append(titleLines, string(bytes.TrimSpace(line)))
			continue
		}
		layout, err := newRowLayout(header, delimiter, options)
		if err != nil {
			return nil, newLineError(lineNumber, err)
		}
		source := &csvSource{layout: layout, titleLines: titleLines, rows: rowReader{
			input: input, delimiter: delimiter, columnCount: len(header), isUnquoted: options.Unquoted, lineCount: lineNumber,
			// If the header has a space after a delimiter, that space is not a part of any field.
			trimLeadingSpace: !unicode.IsSpace(delimiter) && bytes.Contains(line, []byte(string(delimiter)+" ")),
		}}
		mayBeUnquoted := (delimiter == '\t' || delimiter == '|') && !source.rows.trimLeadingSpace && !bytes.ContainsRune(line, '"')
		if !mayBeUnquoted && !options.Unquoted {
			source.rows.startQuoting(nil)
		}
		return source, nil
	}
	return nil, newLineError(1, fmt.Errorf("%.80q is not a header with an id column, nor is any line up to %d; add one, or pass --column NAME=id, --delimiter or --encoding", titleLines[0], maxHeaderLine))
}

// parseHeader returns nil unless some delimiter gives line an id column.
func parseHeader(line []byte, options *SourceOptions) (header []string, delimiter rune) {
	delimiters := usualDelimiters
	if options.Delimiter != 0 {
		delimiters = []rune{options.Delimiter}
	}
	for _, delimiter := range delimiters {
		names, err := newCSVReader(bytes.NewReader(line), delimiter, !unicode.IsSpace(delimiter)).Read()
		if err == nil && slices.ContainsFunc(names, options.isIDColumn) {
			return names, delimiter
		}
	}
	return nil, 0
}

func (s *csvSource) readRecord() (record, error) {
	options := s.layout.options
	for {
		next, err := s.rows.readRow()
		if err != nil {
			return record{}, err
		}
		switch cells := next.cells; {
		case areBlank(cells) || len(s.titleLines) > 0 && slices.Contains(s.titleLines, string(bytes.TrimSpace(next.text))):
			continue
		case slices.ContainsFunc(cells, options.isIDColumn) && options.areMostlyColumnNames(cells):
			// The header of a further export can order its columns differently.
			if s.layout, err = newRowLayout(cells, s.rows.delimiter, options); err != nil {
				return record{}, newLineError(next.lineNumber, err)
			}
			s.rows.columnCount = len(cells)
			continue
		case len(cells) > s.rows.columnCount && options.areMostlyColumnNames(cells[s.rows.columnCount:]):
			return record{}, newLineError(next.lineNumber, errors.New("the row ends with a header; add a line break between the concatenated files"))
		case s.rows.delimiter == '\t' && !options.Unquoted && slices.Contains(cells, `\N`):
			return record{}, newLineError(next.lineNumber, errors.New(`a field is \N, as in a database dump with backslash escapes; `+
				`export it as CSV, or pass --unquoted to read every field verbatim`))
		}
		result := record{lineNumber: next.lineNumber, text: next.text}
		if err := validateText(result.text); err != nil {
			result.setInvalid(err)
		} else if err := s.layout.convertRow(next.cells, &result); err != nil {
			result.setInvalid(err)
		}
		return result, nil
	}
}

func areBlank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" })
}
