package transfer

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// maxHeaderLine is the last line on which the header is looked for. Reports have titles above it.
const maxHeaderLine = 20

const maxFooterLineCount = 10

// endOfFileMark is the Ctrl-Z that the copy command of Windows appends.
const endOfFileMark = "\x1a"

var (
	usualDelimiters = []rune{',', ';', '\t', '|'}
	quotedText      = regexp.MustCompile(`"[^"]*"`)
	// rowCountLine matches the last line of psql's output.
	rowCountLine = regexp.MustCompile(`^\(\d+ rows?\)$`)
	// footerLine matches the usual first lines of a report's footer.
	footerLine = regexp.MustCompile(`(?i)^\W*(©|copyright\b|confidential\b|end of (report|export|file)|page \d|\d+ \pL+( \pL+ed)?\W*$|` +
		`(\pL+ )?(exported|generated|printed|downloaded)(:| (on|at|by|from|with)\b| \d)|(\pL+ )?(total|count|rows|records|source)(:| \d))`)
)

type csvSource struct {
	rows    rowReader
	header  []string
	layout  *rowLayout
	titles  titleLines
	escapes escapeDetector
	// misplaced holds the refused rows above the header that have not been returned yet.
	misplaced []record
	// peeked and peekErr are what isFooter has read ahead.
	peeked  []row
	peekErr error
	// previous is the last row that was returned, until a header follows it.
	previous row
}

// newCSVSource reads up to the header: the first line with an id column.
func newCSVSource(input *bufio.Reader, options *SourceOptions) (*csvSource, error) {
	var linesAbove [][]byte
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
			linesAbove = append(linesAbove, bytes.Clone(bytes.TrimRight(line, "\r\n")))
			continue
		}
		source := &csvSource{rows: rowReader{
			input: input, delimiter: delimiter, isUnquoted: options.Unquoted, lineCount: lineNumber,
			// If the header has a space after every delimiter, that space is not a part of any field.
			trimLeadingSpace: !unicode.IsSpace(delimiter) && hasSpaceAfterEveryDelimiter(string(line), string(delimiter)),
		}}
		if err := source.setHeader(header, options); err != nil {
			return nil, newLineError(lineNumber, err)
		}
		source.rows.mayBeUnquoted = (delimiter == '\t' || delimiter == '|') && !source.rows.trimLeadingSpace && !bytes.ContainsRune(line, '"')
		if !source.rows.mayBeUnquoted && !options.Unquoted {
			source.rows.startQuoting(nil)
		}
		source.escapes = escapeDetector{delimiter: delimiter, isVerbatim: options.Unquoted || !source.rows.mayBeUnquoted}
		source.titles, source.misplaced = source.layout.classifyLinesAbove(linesAbove)
		return source, nil
	}
	return nil, newLineError(1, fmt.Errorf("%.80q is not a header with an id column, nor is any line up to %d; add one, or pass --column NAME=id, --delimiter or --encoding", linesAbove[0], maxHeaderLine))
}

func hasSpaceAfterEveryDelimiter(header, delimiter string) bool {
	header = strings.TrimRight(quotedText.ReplaceAllString(header, `""`), delimiter+" \r\n")
	count := strings.Count(header, delimiter)
	return count > 0 && strings.Count(header, delimiter+" ") == count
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

func (s *csvSource) setHeader(header []string, options *SourceOptions) (err error) {
	s.header, s.rows.columnCount, s.rows.idIndex = header, len(header), slices.IndexFunc(header, options.isIDColumn)
	if s.rows.idIndex < 0 {
		return errors.New("the header has no id column; add one, or pass --column NAME=id")
	}
	s.layout, err = newRowLayout(header, s.rows.delimiter, options)
	return err
}

// checkPreviousRow examines the row before a header, or before a title other than the first.
func (s *csvSource) checkPreviousRow() error {
	switch cells := s.previous.cells; {
	case len(cells) < s.layout.columnCount:
	case s.titles.isAppendedTo(cells[s.layout.columnCount-1]):
		return errors.New("the row ends with the title of the next file; add a line break between the concatenated files")
	case len(cells) > 1 && areBlank(cells[1:]):
		return errPossibleTitle
	}
	return nil
}

// peekRow returns the unread row at index. Concatenation can leave the marks of two files before it.
func (s *csvSource) peekRow(index int) (row, error) {
	for len(s.peeked) <= index && s.peekErr == nil {
		var next row
		if next, s.peekErr = s.rows.readRow(); s.peekErr == nil {
			next.cells[0] = strings.TrimPrefix(strings.TrimPrefix(next.cells[0], endOfFileMark+byteOrderMark), endOfFileMark)
			s.peeked = append(s.peeked, next)
		}
	}
	if index < len(s.peeked) {
		return s.peeked[index], nil
	}
	return row{}, s.peekErr
}

func (s *csvSource) readRecord() (record, error) {
	if len(s.misplaced) > 0 {
		next := s.misplaced[0]
		s.misplaced = s.misplaced[1:]
		return next, nil
	}
	options := s.layout.options
	var result record
	for {
		next, err := s.peekRow(0)
		if err != nil {
			return result, err
		}
		s.peeked = slices.Delete(s.peeked, 0, 1)
		cells := next.cells
		isHeader := s.isHeader(cells)
		switch titleIndex := slices.Index(s.titles, string(bytes.TrimSpace(next.text))); {
		case areBlank(cells):
		case s.previous.cells == nil && s.isHeaderRule(next):
			if !s.underlinesNames(cells) {
				return result, newLineError(next.lineNumber, errAlignedTable)
			}
		case isHeader || titleIndex >= 0:
			if titleIndex != 0 {
				result.previousErr = cmp.Or(result.previousErr, s.checkPreviousRow())
			}
			// The header of a further export can order its columns differently.
			if s.previous = (row{}); isHeader {
				if err := s.setHeader(cells, options); err != nil {
					return result, newLineError(next.lineNumber, fmt.Errorf("%w (if the line is a document and not a header, import it as NDJSON)", err))
				}
			}
		case s.isHeaderWithOtherDelimiter(next):
			return result, newLineError(next.lineNumber, errors.New("the line is a header with another delimiter; import the concatenated files separately"))
		case len(cells) > s.rows.columnCount && options.areMostlyColumnNames(cells[s.rows.columnCount:]):
			return result, newLineError(next.lineNumber, errors.New("the row ends with a header; add a line break between the concatenated files"))
		case !options.Unquoted && slices.Contains(cells, `\N`) && !bytes.Contains(next.text, []byte(`"\N"`)):
			return result, newLineError(next.lineNumber, newBackslashError(`\N`))
		default:
			s.convertRow(next, &result)
			return result, nil
		}
	}
}

// isFragment reports whether a row has too few fields, and so may be a part of a neighbor with an unquoted line break.
func (s *csvSource) isFragment(candidate row) bool {
	return len(candidate.cells) > 0 && len(candidate.cells) < s.layout.columnCount &&
		!rowCountLine.Match(candidate.text) && !totalLabel.MatchString(candidate.cells[0])
}

// isFooter tells a report's footer from a further paragraph of the last field of previous. No row follows a footer.
func (s *csvSource) isFooter(candidate, previous row) bool {
	followsBlankLine := candidate.lineNumber > previous.lineNumber+countLines(previous.text)+1
	if !followsBlankLine || !footerLine.Match(candidate.text) {
		return false
	}
	for index := range maxFooterLineCount {
		next, err := s.peekRow(index)
		switch {
		case err != nil:
			return err == io.EOF
		case s.isHeader(next.cells) || slices.Contains(s.titles, string(bytes.TrimSpace(next.text))):
			return true
		case len(next.cells) >= s.layout.columnCount && !areBlank(next.cells):
			return false
		}
	}
	return false
}

func (s *csvSource) convertRow(next row, result *record) {
	previous, isQuoted := s.previous, s.rows.quoted != nil
	s.previous, result.lineNumber, result.text = next, next.lineNumber, next.text
	if s.isFragment(next) && !s.isFooter(next, previous) && len(previous.cells) == s.layout.columnCount && s.layout.mayHoldLineBreak(s.layout.columnCount-1) &&
		(!isQuoted || !bytes.HasSuffix(previous.text, []byte(`"`))) {
		result.previousErr = newFragmentError("last", next)
	}
	err := cmp.Or(s.layout.options.validateText(next.text), s.escapes.checkRow(next.text))
	if err == nil {
		err = s.layout.convertRow(next.cells, result)
	}
	if err == nil && s.titles.haveFirstWordOf(next.cells[0]) && !s.layout.resemblesRow(next.cells) {
		err = errPossibleTitle
	}
	if err == nil && s.isFragment(previous) && s.layout.mayHoldLineBreak(0) && (!isQuoted || next.text[0] != '"') {
		err = newFragmentError("first", previous)
	}
	if err == nil {
		err = s.layout.compareFieldCounts(next.cells, previous.cells, result)
	}
	if err != nil {
		result.setInvalid(err)
	}
}

// compareFieldCounts refuses a row that is longer than an earlier one, and the first row if it is longer than the second.
// Under unnamed columns at the end of the header, only that shows an unquoted delimiter.
func (l *rowLayout) compareFieldCounts(cells, previousCells []string, result *record) error {
	if l.rowCount++; l.rowCount == 1 || len(cells) < l.minFieldCount {
		l.minFieldCount = len(cells)
	}
	if l.rowCount == 2 {
		result.previousErr = cmp.Or(result.previousErr, l.checkFieldCount(previousCells))
	}
	return l.checkFieldCount(cells)
}

func (l *rowLayout) checkFieldCount(cells []string) error {
	// Shifted text is no valid number.
	isLastNumber := func(column attributeColumn) bool {
		return column.valueType == "number" && l.indexesByField[attributePrefix+column.name][0] == l.columnCount-1
	}
	if len(cells) <= l.minFieldCount || !isBlank(cells[l.columnCount-1]) && slices.ContainsFunc(l.attributes, isLastNumber) {
		return nil
	}
	return fmt.Errorf("the row has %d fields, but another has %d; quote fields that hold %q, or end all rows alike", len(cells), l.minFieldCount, l.delimiter)
}

func newFragmentError(fieldPosition string, fragment row) error {
	return fmt.Errorf("line %d has too few fields, and may be a part of this row's %s field; correct it, and quote fields that hold line breaks", fragment.lineNumber, fieldPosition)
}

func isBlank(cell string) bool { return strings.TrimSpace(cell) == "" }

func areBlank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return !isBlank(cell) })
}
