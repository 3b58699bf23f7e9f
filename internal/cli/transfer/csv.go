package transfer

import (
	"bufio"
	"bytes"
	"encoding/csv"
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

// recordingReader keeps the bytes of the current row, and bounds their number.
type recordingReader struct {
	input  io.Reader
	buffer bytes.Buffer
	offset int64
}

func (r *recordingReader) Read(destination []byte) (int, error) {
	if r.buffer.Len() > maxRecordBytes {
		return 0, errRecordTooLong
	}
	count, err := r.input.Read(destination)
	r.buffer.Write(destination[:count])
	return count, err
}

// takeBytes returns the bytes from the previous call's endOffset to this one's.
func (r *recordingReader) takeBytes(endOffset int64) []byte {
	taken := r.buffer.Next(int(endOffset - r.offset))
	r.offset = endOffset
	return taken
}

type csvSource struct {
	recorder recordingReader
	reader   *csv.Reader
	header   []string
	layout   *rowLayout
	// lineCount is the number of lines consumed.
	lineCount int64
}

func newCSVReader(input io.Reader, delimiter rune) *csv.Reader {
	reader := csv.NewReader(input)
	reader.Comma, reader.FieldsPerRecord = delimiter, -1
	return reader
}

// newCSVSource reads up to the header: the first line with an id column.
func newCSVSource(input *bufio.Reader, options *SourceOptions) (*csvSource, error) {
	var firstLine []byte
	for lineNumber := int64(1); lineNumber <= maxHeaderLine; lineNumber++ {
		line, err := input.ReadSlice('\n')
		if err != nil && err != io.EOF && !errors.Is(err, bufio.ErrBufferFull) {
			return nil, newLineError(lineNumber, err)
		}
		if lineNumber == 1 {
			firstLine = bytes.Clone(bytes.TrimSpace(line))
		}
		if bytes.ContainsRune(bytes.TrimSpace(line), '\r') {
			return nil, newLineError(lineNumber, errBareCR)
		}
		header, delimiter := parseHeader(line, options)
		if header == nil {
			continue
		}
		layout, err := newRowLayout(header, delimiter, options)
		if err != nil {
			return nil, newLineError(lineNumber, err)
		}
		source := &csvSource{recorder: recordingReader{input: input}, header: header, layout: layout, lineCount: lineNumber}
		source.reader = newCSVReader(&source.recorder, delimiter)
		// If the header has a space after a delimiter, that space is not a part of any field.
		source.reader.TrimLeadingSpace = !unicode.IsSpace(delimiter) && bytes.Contains(line, []byte(string(delimiter)+" "))
		return source, nil
	}
	return nil, newLineError(1, fmt.Errorf("%.80q is not a header with an id column, nor is any line up to %d; add one, or pass --column NAME=id, --delimiter or --encoding", firstLine, maxHeaderLine))
}

// parseHeader returns nil unless some delimiter gives line an id column.
func parseHeader(line []byte, options *SourceOptions) (header []string, delimiter rune) {
	delimiters := usualDelimiters
	if options.Delimiter != 0 {
		delimiters = []rune{options.Delimiter}
	}
	for _, delimiter := range delimiters {
		reader := newCSVReader(bytes.NewReader(line), delimiter)
		reader.TrimLeadingSpace = !unicode.IsSpace(delimiter)
		names, err := reader.Read()
		if err == nil && slices.ContainsFunc(names, func(name string) bool { return strings.EqualFold(options.renameColumn(name), columnID) }) {
			return names, delimiter
		}
	}
	return nil, 0
}

func (s *csvSource) readRecord() (record, error) {
	for {
		cells, err := s.reader.Read()
		if err == io.EOF {
			return record{}, err
		}
		consumed := s.recorder.takeBytes(s.reader.InputOffset())
		text := bytes.TrimLeft(consumed, "\r\n")
		result := record{lineNumber: s.lineCount + 1 + countLines(consumed[:len(consumed)-len(text)]), text: bytes.Clone(bytes.TrimRight(text, "\r\n"))}
		s.lineCount += countLines(consumed)
		switch {
		case errors.Is(err, csv.ErrBareQuote), errors.Is(err, csv.ErrQuote):
			// The boundaries of the following rows are unknown, so the import cannot continue.
			return record{}, newLineError(result.lineNumber, fmt.Errorf(`the row %.60q has a misplaced or unclosed quote; enclose the whole field in quotes, with no space outside them, and write each quote in it as ""`, result.text))
		case err != nil:
			return record{}, newLineError(result.lineNumber, err)
		case areBlank(cells) || slices.Equal(cells, s.header):
			continue
		}
		if err := validateText(result.text); err != nil {
			result.setInvalid(err)
		} else if err := s.layout.convertRow(cells, &result); err != nil {
			result.setInvalid(err)
		}
		return result, nil
	}
}

func countLines(text []byte) int64 { return int64(bytes.Count(text, []byte("\n"))) }

func areBlank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" })
}
