package transfer

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

var replacementCharacter = []byte("\ufffd")

// decodeText converts input to UTF-8. Undecodable bytes stay invalid, so that their record is refused instead of altered.
func (o *SourceOptions) decodeText(input *bufio.Reader) io.Reader {
	source := encoding.Nop
	// A read error recurs in the next read.
	switch mark, _ := input.Peek(2); {
	case string(mark) == "\xff\xfe":
		source = unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM)
	case string(mark) == "\xfe\xff":
		source = unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM)
	case string(mark) != "\xef\xbb" && o.hasOtherEncoding():
		source = o.Encoding
	}
	// It is empty for an encoding without U+FFFD.
	encodedReplacement, _ := source.NewEncoder().Bytes(replacementCharacter)
	return transform.NewReader(input, strictDecoder{unicode.BOMOverride(source.NewDecoder()), encodedReplacement})
}

func (o *SourceOptions) hasOtherEncoding() bool {
	return o.Encoding != nil && o.Encoding != unicode.UTF8
}

// strictDecoder writes invalid UTF-8 where its Transformer has written a U+FFFD that the source does not contain.
type strictDecoder struct {
	transform.Transformer
	encodedReplacement []byte
}

func (d strictDecoder) Transform(destination, source []byte, atEOF bool) (writtenCount, readCount int, err error) {
	writtenCount, readCount, err = d.Transformer.Transform(destination, source, atEOF)
	count := bytes.Count(destination[:writtenCount], replacementCharacter)
	if count > 0 && (len(d.encodedReplacement) == 0 || count > bytes.Count(source[:readCount], d.encodedReplacement)) {
		copy(destination, bytes.ReplaceAll(destination[:writtenCount], replacementCharacter, []byte("\xff\xff\xff")))
	}
	return writtenCount, readCount, err
}

// validateText checks a record of the output of decodeText.
func (o *SourceOptions) validateText(text []byte) error {
	if !utf8.Valid(text) {
		return errors.New("the text is not valid in the file's encoding, by default UTF-8; save the file as UTF-8, or pass its encoding, such as --encoding windows-1252")
	}
	if !o.hasOtherEncoding() {
		return nil
	}
	// A character of a multibyte encoding is often also one of two bytes in UTF-8.
	minRuneBytes := 3
	if _, isSingleByte := o.Encoding.(*charmap.Charmap); isSingleByte {
		minRuneBytes = 2
	}
	original, err := o.Encoding.NewEncoder().Bytes(text)
	if err == nil && utf8.Valid(original) && bytes.ContainsFunc(original, func(character rune) bool { return utf8.RuneLen(character) >= minRuneBytes }) {
		return errors.New("the text is UTF-8, but --encoding names another encoding; save the whole file as UTF-8, and omit --encoding")
	}
	return nil
}
