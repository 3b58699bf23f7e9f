package transfer

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/transform"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/apierror"
)

const (
	// maxRecordBytes fits the largest text, ACL and attributes with every byte escaped, and a batch of one such
	// record fits a bulk request.
	maxRecordBytes  = 64<<20 - 4<<10
	readBufferBytes = 256 << 10
)

var (
	errBareCR        = errors.New("the line has a CR without LF; save the file with one kind of line ending")
	errEmptyInput    = errors.New("the input is empty; check the command that produced it")
	errMissingOrg    = errors.New("org is missing; add it, or pass --org")
	errRecordTooLong = fmt.Errorf("the record exceeds %d bytes; check the line endings and, in CSV, the closing quotes", maxRecordBytes)
)

// SourceOptions say how input becomes operations.
type SourceOptions struct {
	// Format and Compression, if empty, are those of each input's name.
	Format      Format
	Compression Compression
	// Encoding is nil for UTF-8. A byte order mark overrides it.
	Encoding encoding.Encoding
	// Org is the organization of records that name none. A record of another one is refused.
	Org string
	// Version is the version of plain documents that have none.
	Version int64
	// Allow is the allow list of plain documents that have no ACL.
	Allow []string
	// Delimiter separates CSV fields. If it is 0, the header determines it.
	Delimiter rune
	// Unquoted reads the quotes of a delimited file as ordinary characters.
	Unquoted bool
	// Columns maps names in a CSV header to documented ones, or to "-" to ignore a column.
	Columns map[string]string
	// SkipLineCount is the number of lines to ignore at the start of each CSV file.
	SkipLineCount int64
	// SkipFooter ignores up to maxFooterRowCount invalid rows at the end of each CSV file.
	SkipFooter bool
	// DecimalSeparator is '.' or ',', or 0 if the numbers of each CSV file determine it.
	DecimalSeparator byte
	// PrincipalsAsText accepts a cell such as user:ann in a CSV file whose readers are Allow.
	PrincipalsAsText bool
}

// record is one NDJSON line or CSV row. Its slices are never reused.
type record struct {
	// fileName is empty if the import has one input.
	fileName string
	// isFromPipe means that the next record may arrive after any delay.
	isFromPipe bool
	// lineNumber counts from 1. It is that of the first line of a CSV row.
	lineNumber int64
	// text is the record as the input has it.
	text []byte
	// line is the bulk line without a terminator, or nil if the record is invalid.
	line []byte
	// isOrdered marks an operation that does not commute with others, such as a repair.
	isOrdered bool
	// orgHash and documentHash are the results of hashDocument.
	orgHash, documentHash uint64
	// isACL marks a set_acl line, and isMemberAddition an add_member line.
	isACL, isMemberAddition bool
	// hasNoACL marks a plain document that leaves its ACL unchanged, and hasNoReaders one with an empty allow list.
	hasNoACL, hasNoReaders bool
	// outcome has the status 0 until the record is written or refused.
	outcome client.BulkItem
}

func (r *record) setInvalid(err error) {
	r.line, r.outcome = nil, client.BulkItem{Status: http.StatusBadRequest, Code: client.CodeInvalidRequest, Detail: err.Error()}
	if typed, isTyped := err.(*apierror.Error); isTyped {
		r.outcome.Detail = typed.Detail
	}
}

func (r *record) buildRefusal() Refusal {
	return Refusal{File: r.fileName, Line: r.lineNumber, Code: r.outcome.Code, Detail: r.outcome.Detail, Text: string(r.text)}
}

// source yields records, and then io.EOF. Any other error ends the import.
type source interface {
	readRecord() (record, error)
}

func newLineError(lineNumber int64, err error) error {
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("line %d: the input is truncated: %w", lineNumber, err)
	}
	return fmt.Errorf("line %d: %w", lineNumber, err)
}

// openText decompresses and decodes input. The caller closes the decompressor.
func (o *SourceOptions) openText(input io.Reader) (*bufio.Reader, io.Closer, error) {
	decompressor, err := o.Compression.newReader(input)
	if err != nil {
		return nil, nil, err
	}
	text := bufio.NewReaderSize(o.decodeText(bufio.NewReaderSize(decompressor, readBufferBytes)), readBufferBytes)
	if lineEnding := peekLineEnding(text); lineEnding == "\r" || lineEnding == "\r\r\n" {
		text = bufio.NewReaderSize(transform.NewReader(text, lineEndingReplacer{lineEnding: lineEnding}), readBufferBytes)
	}
	return text, decompressor, nil
}

// readBoundedLine returns the next line with its terminator, in a new slice.
func readBoundedLine(input *bufio.Reader) (line []byte, err error) {
	for len(line) <= maxRecordBytes {
		fragment, err := input.ReadSlice('\n')
		if line = append(line, fragment...); !errors.Is(err, bufio.ErrBufferFull) {
			return line, err
		}
	}
	return nil, errRecordTooLong
}

// resolveOrg returns the organization of a record whose own one is org, or empty.
func (o *SourceOptions) resolveOrg(org string) (string, error) {
	switch {
	case org == "" && o.Org == "":
		return "", errMissingOrg
	case org == "":
		return o.Org, nil
	case o.Org != "" && org != o.Org:
		return "", fmt.Errorf("org is %.80q but --org is %q; remove one of them", org, o.Org)
	}
	return org, nil
}

// trimZeroFraction turns 7.0 into 7, as data frames write the integers of a column with gaps. It
// leaves longer numbers, which have lost digits by then.
func trimZeroFraction(number string) string {
	const maxExactDigits = 15
	if digits, hasFraction := strings.CutSuffix(number, ".0"); hasFraction && len(digits) <= maxExactDigits {
		return digits
	}
	return number
}
