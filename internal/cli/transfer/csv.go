package transfer

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/genswitch/genswitch/client"
)

// endOfFileMark is the Ctrl-Z that the copy command of Windows appends.
const endOfFileMark = "\x1a"

// csvTable reads the rows below the header of a delimited file. An import reads each file twice: validateRows
// examines all of it, and csvSource then converts it.
type csvTable struct {
	rows    rowReader
	header  csvHeader
	layout  *rowLayout
	escapes escapeDetector
	// rowCount is the number of rows that readRow has returned.
	rowCount int64
}

func newCSVTable(input *bufio.Reader, options *SourceOptions) (*csvTable, error) {
	header, err := readHeader(input, options)
	if err != nil {
		return nil, err
	}
	table := &csvTable{header: header, rows: rowReader{
		input: input, delimiter: header.delimiter, isUnquoted: options.Unquoted, lineCount: header.lineNumber,
		columnCount: len(header.names), idIndex: slices.IndexFunc(header.names, options.isIDColumn),
		trimLeadingSpace: header.hasSpaceAfterEveryDelimiter(),
	}}
	if table.layout, err = newRowLayout(header.names, header.delimiter, options); err != nil {
		return nil, newLineError(header.lineNumber, err)
	}
	rows := &table.rows
	rows.mayBeUnquoted = (rows.delimiter == '\t' || rows.delimiter == '|') && !rows.trimLeadingSpace && !bytes.ContainsRune(header.text, '"')
	if !rows.mayBeUnquoted && !options.Unquoted {
		rows.startQuoting(nil)
	}
	table.escapes = escapeDetector{delimiter: rows.delimiter, isVerbatim: options.Unquoted || !rows.mayBeUnquoted}
	return table, nil
}

// readRow returns the next row that is not blank. After an error, the rest of the file cannot be interpreted.
func (t *csvTable) readRow() (row, error) {
	for {
		next, err := t.rows.readRow()
		if err != nil {
			return row{}, err
		}
		next.cells[0] = strings.TrimPrefix(next.cells[0], endOfFileMark)
		switch {
		case areBlank(next.cells):
		case t.rowCount == 0 && t.isHeaderRule(next):
			if !t.underlinesNames(next.cells) {
				return row{}, newLineError(next.lineNumber, errAlignedTable)
			}
		case t.startsSecondFile(next):
			return row{}, newLineError(next.lineNumber, newSecondFileError(next.text))
		case !t.layout.options.Unquoted && slices.Contains(next.cells, `\N`) && !bytes.Contains(next.text, []byte(`"\N"`)):
			return row{}, newLineError(next.lineNumber, newBackslashError(`\N`))
		default:
			t.rowCount++
			return next, nil
		}
	}
}

// startsSecondFile reports whether candidate starts with a byte order mark, or has the column names that this import accepts:
// that of the ID in the id column, or mostly such names, with that of the ID among them. A header has no principal.
func (t *csvTable) startsSecondFile(candidate row) bool {
	if hasByteOrderMark(candidate.text) {
		return true
	}
	options := t.layout.options
	index := slices.IndexFunc(candidate.cells, options.isIDColumn)
	return index >= 0 && (index == t.rows.idIndex || options.areMostlyColumnNames(candidate.cells)) && !slices.ContainsFunc(candidate.cells, isPrincipalList)
}

func hasByteOrderMark(text []byte) bool {
	return bytes.HasPrefix(bytes.TrimPrefix(text, []byte(endOfFileMark)), []byte(byteOrderMark))
}

func newSecondFileError(text []byte) error {
	return fmt.Errorf("%.60q starts a second file, but a file has one header; "+
		"pass each file as its own argument, or import the row as NDJSON if it is a document", text)
}

func (t *csvTable) parseRow(next row) (*client.Operation, error) {
	if err := cmp.Or(t.layout.options.validateText(next.text), t.escapes.checkRow(next.text)); err != nil {
		return nil, err
	}
	return t.layout.parseRow(next)
}

// csvSource converts the first rowCount rows of a file, which validateRows has accepted.
type csvSource struct {
	table    *csvTable
	rowCount int64
}

func (s *csvSource) readRecord() (record, error) {
	if s.table.rowCount == s.rowCount {
		return record{}, io.EOF
	}
	next, err := s.table.readRow()
	if err == io.EOF {
		return record{}, errors.New("the file has become shorter since its validation")
	} else if err != nil {
		return record{}, err
	}
	put, err := s.table.parseRow(next)
	if err != nil {
		return record{}, newLineError(next.lineNumber, fmt.Errorf("the file has changed since its validation: %w", err))
	}
	result := record{lineNumber: next.lineNumber, text: next.text, hasNoReaders: put.ACL != nil && len(put.ACL.Allow) == 0}
	result.hasUnreadableSection = put.ACL != nil && hasUnreadableSection(put.Sections.Texts, put.ACL.Sections)
	result.recordKey = newRecordKey(put.Op, put.Org, put.ID, put.Version, put.ACL != nil)
	result.line, err = json.Marshal(put, json.Deterministic(true))
	return result, err
}

func isBlank(cell string) bool { return strings.TrimSpace(cell) == "" }

func areBlank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return !isBlank(cell) })
}
