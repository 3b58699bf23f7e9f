package transfer

import (
	"bufio"
	"bytes"
	"io"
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
