package transfer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// maxHeaderDistance is the number of lines after a wrong header in which its error message looks for the right one.
const maxHeaderDistance = 100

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
}

// readHeader reads the first line after options.SkipLineCount that is neither an empty row nor a declaration of the delimiter.
func readHeader(input *bufio.Reader, options *SourceOptions) (csvHeader, error) {
	delimiters := usualDelimiters
	if options.Delimiter != 0 {
		delimiters = string(options.Delimiter)
	}
	for lineNumber := int64(1); ; lineNumber++ {
		line, err := readBoundedLine(input)
		switch declaration := delimiterDeclaration.FindSubmatch(line); {
		case err == io.EOF && len(line) == 0 && options.SkipLineCount > 0:
			return csvHeader{}, fmt.Errorf("no header follows the %d lines of --skip-lines", options.SkipLineCount)
		case err == io.EOF && len(line) == 0:
			return csvHeader{}, errEmptyInput
		case err != nil && err != io.EOF:
			return csvHeader{}, newLineError(lineNumber, err)
		case declaration != nil:
			delimiters += string(declaration[1])
		case bytes.ContainsRune(bytes.TrimSpace(line), '\r'):
			return csvHeader{}, newLineError(lineNumber, errBareCR)
		case lineNumber <= options.SkipLineCount, len(bytes.Trim(line, delimiters+"\" \t\r\n")) == 0:
		default:
			header := parseHeader(lineNumber, bytes.TrimPrefix(line, []byte(byteOrderMark)), delimiters, options)
			if header.names == nil {
				return header, newLineError(lineNumber, explainMissingIDColumn(header, input, delimiters, options))
			}
			return header, nil
		}
	}
}

// parseHeader splits line at the first of delimiters that gives it an id column.
func parseHeader(lineNumber int64, line []byte, delimiters string, options *SourceOptions) csvHeader {
	header := csvHeader{lineNumber: lineNumber, text: bytes.TrimRight(line, "\r\n")}
	if len(line) > readBufferBytes {
		return header
	}
	for _, delimiter := range delimiters {
		names, err := newCSVReader(bytes.NewReader(line), delimiter, !unicode.IsSpace(delimiter)).Read()
		if err == nil && slices.ContainsFunc(names, options.isIDColumn) {
			header.names, header.delimiter = names, delimiter
			break
		}
	}
	return header
}

// explainMissingIDColumn names the flag and the value with which the file has a header, if there is one. It consumes input.
func explainMissingIDColumn(first csvHeader, input *bufio.Reader, delimiters string, options *SourceOptions) error {
	cause := fmt.Sprintf("%.80q is not a header with an id column", first.text)
	if header := parseHeader(first.lineNumber, first.text, usualDelimiters+rareDelimiters, options); header.names != nil {
		return fmt.Errorf("%s; pass --delimiter %q", cause, header.delimiter)
	}
	var err error
	for lineNumber := first.lineNumber + 1; err == nil && lineNumber <= first.lineNumber+maxHeaderDistance; lineNumber++ {
		var line []byte
		if line, err = readBoundedLine(input); parseHeader(lineNumber, line, delimiters, options).names != nil {
			return fmt.Errorf("%s, but line %d is; pass --skip-lines %d if the lines above it are a title", cause, lineNumber, lineNumber-1)
		}
	}
	return errors.New(cause + "; add one, or pass --column NAME=id, --skip-lines, --delimiter or --encoding")
}

// hasSpaceAfterEveryDelimiter reports whether a space after a delimiter is formatting, and so no part of any field.
func (h csvHeader) hasSpaceAfterEveryDelimiter() bool {
	delimiter := string(h.delimiter)
	text := strings.TrimRight(quotedText.ReplaceAllString(string(h.text), `""`), delimiter+" ")
	count := strings.Count(text, delimiter)
	return !unicode.IsSpace(h.delimiter) && count > 0 && strings.Count(text, delimiter+" ") == count
}
