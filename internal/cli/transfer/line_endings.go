package transfer

import (
	"bufio"
	"bytes"

	"golang.org/x/text/transform"
)

// peekLineEnding returns the terminator of the first line of text. It is CR in Excel's "CSV (Macintosh)", and CR CR LF
// from Python's csv module on Windows. It consumes nothing, and waits for no more input than it needs.
func peekLineEnding(text *bufio.Reader) string {
	for size := 1; ; size = text.Buffered() + 1 {
		_, err := text.Peek(size)
		head, _ := text.Peek(text.Buffered())
		if index := bytes.IndexAny(head, "\r\n"); index >= 0 {
			if rest := bytes.TrimLeft(head[index:], "\r"); len(rest) > 0 && rest[0] == '\n' {
				return string(head[index : len(head)-len(rest)+1])
			} else if len(rest) > 0 {
				return "\r"
			}
		}
		if err != nil {
			return ""
		}
	}
}

// lineEndingReplacer replaces lineEnding and CR LF with LF.
type lineEndingReplacer struct {
	transform.NopResetter
	lineEnding string
}

func (r lineEndingReplacer) Transform(destination, source []byte, atEOF bool) (writtenCount, readCount int, err error) {
	for ; readCount < len(source); writtenCount++ {
		rest := source[readCount:]
		character, size := rest[0], 1
		switch {
		case writtenCount == len(destination):
			return writtenCount, readCount, transform.ErrShortDst
		case character != '\r':
		case bytes.HasPrefix(rest, []byte("\r\n")):
			character, size = '\n', 2
		case len(rest) < len("\r\r\n") && !atEOF:
			return writtenCount, readCount, transform.ErrShortSrc
		case bytes.HasPrefix(rest, []byte(r.lineEnding)):
			character, size = '\n', len(r.lineEnding)
		}
		destination[writtenCount], readCount = character, readCount+size
	}
	return writtenCount, readCount, nil
}
