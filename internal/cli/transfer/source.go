package transfer

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/transform"

	"github.com/genswitch/genswitch/internal/cli/transfer/opensearch"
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
	// SectionAllow has the allow list of each section for the plain documents that state none for it.
	SectionAllow map[string][]string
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
	// HasSingleHeader accepts a CSV row that could be the header of a concatenated file.
	HasSingleHeader bool
	// Mapping converts the hits of OpenSearch.
	Mapping opensearch.Mapping

	// isValidating leaves the line of each NDJSON record nil, which saves encoding it.
	isValidating bool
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
