package transfer

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// maxLinesAboveHeader limits the search for the header. Empty rows and those of SkipLineCount do not count.
const maxLinesAboveHeader = 50

const (
	usualDelimiters = ",;\t|"
	// rareDelimiters are only suggested in an error message.
	rareDelimiters = ":^~¦§\x01\x1f"
)

var (
	quotedText = regexp.MustCompile(`"[^"]*"`)
	// delimiterDeclaration matches the first line by which Excel learns the delimiter, such as sep=;
	delimiterDeclaration = regexp.MustCompile(`^"?(?i:sep)=([^\r\n])"?[,;|\s]*$`)
)

// csvHeader is the line that names the columns.
type csvHeader struct {
	lineNumber int64
	text       []byte
	delimiter  rune
	// names is nil if the line has no id column.
	names []string
	// linesAbove are the lines that precede it, other than empty rows and those of SkipLineCount.
	linesAbove []record
}

// readHeader reads up to the first line with an id column after options.SkipLineCount. Only captions may precede that line.
func readHeader(input *bufio.Reader, options *SourceOptions) (csvHeader, error) {
	delimiters := usualDelimiters
	if options.Delimiter != 0 {
		delimiters = string(options.Delimiter)
	}
	var linesAbove []record
	for lineNumber := int64(1); len(linesAbove) <= maxLinesAboveHeader; lineNumber++ {
		line, err := readBoundedLine(input)
		text := bytes.TrimPrefix(bytes.TrimRight(line, "\r\n"), []byte(byteOrderMark))
		switch declaration := delimiterDeclaration.FindSubmatch(text); {
		case err == io.EOF && len(line) == 0:
			return csvHeader{}, newMissingHeaderError(linesAbove, options)
		case err != nil && err != io.EOF:
			return csvHeader{}, newLineError(lineNumber, err)
		case declaration != nil && lineNumber == 1:
			delimiters += string(declaration[1])
		case bytes.ContainsRune(text, '\r'):
			return csvHeader{}, newLineError(lineNumber, errBareCR)
		case lineNumber <= options.SkipLineCount, len(bytes.Trim(text, delimiters+"\" \t")) == 0:
		case len(text) > readBufferBytes:
			return csvHeader{}, newLineError(lineNumber, fmt.Errorf("the line has %d bytes, but the limit for a header is %d", len(text), readBufferBytes))
		default:
			if header := parseHeader(lineNumber, text, delimiters, options); header.names != nil {
				header.linesAbove = linesAbove
				return header, header.checkLinesAbove()
			}
			linesAbove = append(linesAbove, record{lineNumber: lineNumber, text: text})
		}
	}
	return csvHeader{}, newMissingHeaderError(linesAbove, options)
}

// parseHeader splits line at the first of delimiters that gives it an id column.
func parseHeader(lineNumber int64, line []byte, delimiters string, options *SourceOptions) csvHeader {
	header := csvHeader{lineNumber: lineNumber, text: line}
	for _, delimiter := range delimiters {
		names, err := newCSVReader(bytes.NewReader(line), delimiter, !unicode.IsSpace(delimiter)).Read()
		if err == nil && slices.ContainsFunc(names, options.isIDColumn) {
			header.names, header.delimiter = names, delimiter
			break
		}
	}
	return header
}

func newMissingHeaderError(lines []record, options *SourceOptions) error {
	if len(lines) == 0 && options.SkipLineCount > 0 {
		return fmt.Errorf("no header follows the %d lines of --skip-lines", options.SkipLineCount)
	} else if len(lines) == 0 {
		return errEmptyInput
	}
	remedy := "add one, or pass --column NAME=id, --skip-lines, --delimiter or --encoding"
	for _, line := range slices.Backward(lines) {
		if header := parseHeader(line.lineNumber, line.text, usualDelimiters+rareDelimiters, options); header.names != nil {
			remedy = fmt.Sprintf("pass --delimiter %q", header.delimiter)
		}
	}
	return newLineError(lines[0].lineNumber, fmt.Errorf("%.80q is not a header with an id column; %s", lines[0].text, remedy))
}

// checkLinesAbove refuses a line that may be a row, as in a sorted file.
func (h csvHeader) checkLinesAbove() error {
	for _, line := range h.linesAbove {
		reader := newCSVReader(bytes.NewReader(line.text), h.delimiter, false)
		reader.LazyQuotes = true
		if cells, err := reader.Read(); err != nil || !isCaption(cells, len(h.names)) {
			return newLineError(line.lineNumber, fmt.Errorf("%.80q is above the header in line %d, and may be a row; pass --skip-lines %d if it is a title",
				line.text, h.lineNumber, h.lineNumber-1))
		}
	}
	return nil
}

// isCaption reports whether only the first of several columns has text, and the others are missing or that text has several words.
// Such a line is invalid as a row, so skipping it loses no document.
func isCaption(cells []string, columnCount int) bool {
	return columnCount > 1 && areBlank(cells[1:]) && (len(cells) == 1 || strings.Contains(strings.TrimSpace(cells[0]), " "))
}

// hasSpaceAfterEveryDelimiter reports whether a space after a delimiter is formatting, and so no part of any field.
func (h csvHeader) hasSpaceAfterEveryDelimiter() bool {
	delimiter := string(h.delimiter)
	text := strings.TrimRight(quotedText.ReplaceAllString(string(h.text), `""`), delimiter+" ")
	count := strings.Count(text, delimiter)
	return !unicode.IsSpace(h.delimiter) && count > 0 && strings.Count(text, delimiter+" ") == count
}
