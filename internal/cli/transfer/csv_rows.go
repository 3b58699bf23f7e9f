package transfer

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"strings"
)

// row is one record of a delimited file.
type row struct {
	// lineNumber is that of the row's first line.
	lineNumber int64
	text       []byte
	cells      []string
}

// rowReader cuts a delimited file into rows. Spreadsheets quote tab-separated fields as in CSV, and database shells
// quote nothing, so such a file is read line by line until its first quote, where detectQuoting decides for all of it.
type rowReader struct {
	input            *bufio.Reader
	delimiter        rune
	columnCount      int
	idIndex          int
	trimLeadingSpace bool
	// mayBeUnquoted means that the header does not show whether fields are quoted.
	mayBeUnquoted bool
	// isUnquoted means that quotes are ordinary characters.
	isUnquoted bool
	// quoted is nil until the file is known to have quoted fields. It reads from recorder.
	quoted   *csv.Reader
	recorder recordingReader
	// lineCount is the number of lines consumed.
	lineCount int64
}

func newCSVReader(input io.Reader, delimiter rune, trimLeadingSpace bool) *csv.Reader {
	reader := csv.NewReader(input)
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = delimiter, -1, trimLeadingSpace
	return reader
}

// startQuoting reads unreadLine and the remaining input as CSV.
func (r *rowReader) startQuoting(unreadLine []byte) {
	r.recorder.input = io.MultiReader(bytes.NewReader(unreadLine), r.input)
	r.quoted = newCSVReader(&r.recorder, r.delimiter, r.trimLeadingSpace)
}

func (r *rowReader) readRow() (row, error) {
	if r.quoted != nil {
		return r.readQuotedRow()
	}
	line, err := readBoundedLine(r.input)
	if err == io.EOF && len(line) == 0 {
		return row{}, err
	} else if err != nil && err != io.EOF {
		return row{}, newLineError(r.lineCount+1, err)
	}
	if !r.isUnquoted && bytes.ContainsRune(line, '"') {
		following, err := r.input.Peek(r.input.Size())
		if err != nil && err != io.EOF {
			return row{}, newLineError(r.lineCount+1, err)
		}
		if r.detectQuoting(string(line)+string(following), err == io.EOF) {
			r.startQuoting(line)
			return r.readQuotedRow()
		}
		r.isUnquoted = true
	}
	r.lineCount++
	text := bytes.TrimRight(line, "\r\n")
	return row{r.lineCount, text, strings.Split(string(text), string(r.delimiter))}, nil
}

// detectQuoting reports whether sample is valid CSV, or has a cell that only a CSV writer would produce.
func (r *rowReader) detectQuoting(sample string, isComplete bool) bool {
	if !isComplete {
		sample = sample[:strings.LastIndexByte(sample, '\n')+1]
	}
	for line := range strings.Lines(sample) {
		cells := strings.Split(strings.TrimRight(line, "\r\n"), string(r.delimiter))
		for _, cell := range cells {
			content, isOpened := strings.CutPrefix(cell, `"`)
			content, isClosed := strings.CutSuffix(content, `"`)
			if isOpened && (len(cells) != r.columnCount || isClosed && strings.Contains(content, `""`)) {
				return true
			}
		}
	}
	reader := newCSVReader(strings.NewReader(sample), r.delimiter, r.trimLeadingSpace)
	for {
		startOffset := reader.InputOffset()
		cells, err := reader.Read()
		if err != nil {
			// A quoted field can continue past the end of an incomplete sample.
			return err == io.EOF || !isComplete && errors.Is(err, csv.ErrQuote) && reader.InputOffset() == int64(len(sample))
		}
		if len(cells) == r.columnCount && strings.Contains(strings.Join(cells, ""), "\n") && !r.mayBeSeveralRows(sample[startOffset:reader.InputOffset()]) {
			return true
		}
	}
}

// mayBeSeveralRows reports whether the first line of a CSV record and a later one are both complete rows without quoting.
func (r *rowReader) mayBeSeveralRows(text string) bool {
	isRow := func(line string) bool {
		cells := strings.Split(line, string(r.delimiter))
		return len(cells) >= r.columnCount && !isBlank(cells[r.idIndex])
	}
	firstLine, rest, _ := strings.Cut(strings.TrimLeft(text, "\r\n"), "\n")
	for line := range strings.Lines(rest) {
		if isRow(line) {
			return isRow(firstLine)
		}
	}
	return false
}

func (r *rowReader) readQuotedRow() (row, error) {
	cells, err := r.quoted.Read()
	if err == io.EOF {
		return row{}, err
	}
	consumed := r.recorder.takeBytes(r.quoted.InputOffset())
	text := bytes.TrimLeft(consumed, "\r\n")
	result := row{r.lineCount + 1 + countLines(consumed[:len(consumed)-len(text)]), bytes.Clone(bytes.TrimRight(text, "\r\n")), cells}
	r.lineCount += countLines(consumed)
	if errors.Is(err, csv.ErrBareQuote) && hasByteOrderMark(result.text) {
		err = newSecondFileError(result.text)
	} else if errors.Is(err, csv.ErrBareQuote) || errors.Is(err, csv.ErrQuote) {
		// The boundaries of the following rows are unknown, so the import cannot continue.
		err = fmt.Errorf(`the row %.60q has a misplaced or unclosed quote; enclose the whole field in quotes, with no space outside them, `+
			`and write each quote in it as "", or pass --unquoted if the file quotes no field`, result.text)
	} else if err == nil && r.mayBeUnquoted && r.mayBeSeveralRows(string(result.text)) {
		err = fmt.Errorf("%.60q is either one row with a quoted line break or several rows; "+
			"pass --unquoted if the file quotes no field, or else enclose a name in the header in quotes", result.text)
	}
	if err != nil {
		return row{}, newLineError(result.lineNumber, err)
	}
	return result, nil
}

func countLines(text []byte) int64 { return int64(bytes.Count(text, []byte("\n"))) }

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
