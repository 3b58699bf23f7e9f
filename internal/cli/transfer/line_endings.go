package transfer

import (
	"bufio"
	"bytes"
	"io"

	"golang.org/x/text/transform"
)

// hasCRLineEndings reports whether the first line of text ends with CR alone, as in Excel's "CSV
// (Macintosh)". It consumes nothing, and waits for no more input than it needs.
func hasCRLineEndings(text *bufio.Reader) bool {
	for size := 1; ; size = text.Buffered() + 1 {
		_, err := text.Peek(size)
		head, _ := text.Peek(text.Buffered())
		if index := bytes.IndexAny(head, "\r\n"); index >= 0 {
			if rest := bytes.TrimLeft(head[index:], "\r"); len(rest) > 0 {
				return rest[0] != '\n'
			}
		}
		if err != nil {
			return false
		}
	}
}

// crReplacer reads each CR as LF.
type crReplacer struct{ input io.Reader }

func (r crReplacer) Read(destination []byte) (int, error) {
	count, err := r.input.Read(destination)
	for i, character := range destination[:count] {
		if character == '\r' {
			destination[i] = '\n'
		}
	}
	return count, err
}

// byteOrderMarkRemover removes a byte order mark at the start of a line, where concatenated files have one.
type byteOrderMarkRemover struct{ transform.NopResetter }

func (byteOrderMarkRemover) Transform(destination, source []byte, atEOF bool) (writtenCount, readCount int, err error) {
	marker := []byte("\n\ufeff")
	for readCount < len(source) && err == nil {
		text, skippedCount := source[readCount:], 0
		if index := bytes.Index(text, marker); index >= 0 {
			text, skippedCount = text[:index+1], len(marker)-1
		} else if index := bytes.LastIndexByte(text, '\n'); index >= 0 && !atEOF && bytes.HasPrefix(marker, text[index:]) {
			text, err = text[:index], transform.ErrShortSrc
		}
		count := copy(destination[writtenCount:], text)
		if count < len(text) {
			skippedCount, err = 0, transform.ErrShortDst
		}
		writtenCount, readCount = writtenCount+count, readCount+count+skippedCount
	}
	return writtenCount, readCount, err
}
