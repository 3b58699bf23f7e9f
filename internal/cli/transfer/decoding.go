package transfer

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"regexp"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const byteOrderMark = "\ufeff"

var (
	replacementCharacter = []byte("\ufffd")
	// nonASCIIWord matches two adjacent non-ASCII characters, or an accented Latin letter within a word.
	nonASCIIWord  = regexp.MustCompile(`[[:^ascii:]]{2}|[a-z][\x{C0}-\x{36F}]|[\x{C0}-\x{23F}][A-Za-z]`)
	lowercaseWord = regexp.MustCompile(`^[\p{Ll}\p{Lo}\pM]+$`)
)

// decodeText converts input to UTF-8. Undecodable bytes stay invalid, so that their record is refused instead of altered.
// It resets Encoding if a byte order mark overrides that, so each input needs its own options.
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
	if source != o.Encoding {
		o.Encoding = nil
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
	original, err := o.Encoding.NewEncoder().Bytes(text)
	if err == nil && utf8.Valid(original) && o.isLikelyUTF8(original) {
		return errors.New("the text is UTF-8, but --encoding names another encoding; save the whole file as UTF-8, and omit --encoding")
	}
	return nil
}

// isLikelyUTF8 reports whether original, which is valid in both UTF-8 and o.Encoding, is not UTF-8 by accident.
// Any character of a multibyte encoding can be a two-byte sequence, and so can a pair such as "ß…" in windows-1252.
func (o *SourceOptions) isLikelyUTF8(original []byte) bool {
	characterMap, isSingleByte := o.Encoding.(*charmap.Charmap)
	hasUnmappedCharacter := false
	for _, character := range string(original) {
		if byteCount := utf8.RuneLen(character); byteCount > 2 && (!isSingleByte || !isLowercaseWord(characterMap, character)) {
			return true
		} else if byteCount > 1 && isSingleByte {
			if _, isMapped := characterMap.EncodeRune(character); isMapped {
				return true
			}
			hasUnmappedCharacter = true
		}
	}
	return hasUnmappedCharacter && nonASCIIWord.Match(original)
}

// isLowercaseWord reports whether the UTF-8 of character is also a word in characterMap, as "чай" is in ibm866.
func isLowercaseWord(characterMap *charmap.Charmap, character rune) bool {
	decoded, err := characterMap.NewDecoder().String(string(character))
	return err == nil && lowercaseWord.MatchString(decoded)
}
