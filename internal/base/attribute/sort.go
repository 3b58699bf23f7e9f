package attribute

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/collate"
	"golang.org/x/text/language"

	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	// maxSortedStringBytes is the length of the prefix by which strings are sorted. It bounds cursors and replies.
	maxSortedStringBytes = 1024
	// maxCollationKeyBytes cuts the weights of the few characters that stand for many letters.
	maxCollationKeyBytes = 3 * maxSortedStringBytes
	// timestampTemplate is the longest normalized timestamp without a fraction. Each 0 stands for a digit.
	timestampTemplate = "0000-00-00T00:00:00"
)

// GetMaxSortKeyBytes returns the size of the longest key of strings under sort, which may be nil.
func GetMaxSortKeyBytes(sort *pb.Sort) int {
	if sort == nil {
		return 0
	}
	return maxCollationKeyBytes + maxSortedStringBytes + 4 + keyLengthBytes + GetMaxSortKeyBytes(sort.Then)
}

// keyLengthBytes is the size of the first key's length, which ends a joined key.
const keyLengthBytes = 2

// JoinSortKeys appends the key that orders by first and then by second.
func JoinSortKeys(output, first, second []byte) []byte {
	return binary.BigEndian.AppendUint16(append(append(output, first...), second...), uint16(len(first)))
}

// SplitSortKeys is the inverse of JoinSortKeys. It returns nil for any other input.
func SplitSortKeys(joined []byte) (first, second []byte) {
	end := len(joined) - keyLengthBytes
	if end < 0 || int(binary.BigEndian.Uint16(joined[end:])) > end {
		return nil, nil
	}
	firstBytes := binary.BigEndian.Uint16(joined[end:])
	return joined[:firstBytes], joined[firstBytes:end]
}

// A key starts with the tag of its boolean or number, or with one of these classes.
const (
	timestampClass = tagString + iota
	textClass
	// The key of a missing value is that of the highest class, or in descending order of the lowest.
	lowestClass, highestClass byte = 0, 0x7f
)

// SortOrder maps the values of an attribute to keys whose bytewise order is false, true, numbers, timestamps and other
// strings, or the reverse. An array counts as its first element in that order. An absent attribute, null and an empty array
// come last in both directions. No key is a prefix of another. It is not safe for concurrent use.
type SortOrder struct {
	IsDescending bool

	key, elementKey, text []byte
	instant               instantBuffer
	collator              *collate.Collator // nil until a text is sorted
	collationBuffer       *collate.Buffer
}

// BuildKey returns the key of an encoded value, which is nil for an absent attribute. The key is valid until the next call on o.
func (o *SortOrder) BuildKey(value []byte) []byte {
	key, _ := o.buildAscendingKey(value, math.MaxInt32)
	if o.IsDescending {
		invertBits(key)
	}
	return key
}

// buildAscendingKey returns the key that the first element of value has in ascending order, and the number of elements.
// Only the first validBytes of the key need be right.
func (o *SortOrder) buildAscendingKey(value []byte, validBytes int) (key []byte, elementCount int) {
	if o.key = append(o.key[:0], highestClass); o.IsDescending {
		o.key[0] = lowestClass
	}
	for element := range ListElements(value) {
		o.elementKey = o.appendScalarKey(o.elementKey[:0], element, validBytes)
		if elementCount++; elementCount == 1 || bytes.Compare(o.elementKey, o.key) > 0 == o.IsDescending {
			o.key, o.elementKey = o.elementKey, o.key
		}
	}
	return o.key, elementCount
}

func (o *SortOrder) appendScalarKey(key, scalar []byte, validBytes int) []byte {
	if scalar[0] != tagString {
		return append(key, scalar...)
	}
	if text := normalizeScalar(scalar, &o.instant)[1:]; isNormalizedTimestamp(text) {
		return appendTimestampKey(key, text)
	}
	return o.appendTextKey(key, scalar[1:min(len(scalar), 1+maxSortedStringBytes)], validBytes)
}

// isNormalizedTimestamp reports whether text has the form that normalizeScalar gives to timestamps.
func isNormalizedTimestamp(text []byte) bool {
	if len(text) > secondBytes {
		if text[secondBytes] != '.' || countLeadingDigits(text[secondBytes+1:]) != len(text)-secondBytes-1 || text[len(text)-1] <= '0' {
			return false
		}
	} else if len(text) != dateBytes && len(text) != secondBytes {
		return false
	}
	for i, actual := range text[:min(len(text), secondBytes)] {
		if expected := timestampTemplate[i]; actual != expected && (expected != '0' || actual-'0' > 9) {
			return false
		}
	}
	return true
}

func countLeadingDigits(text []byte) (count int) {
	for count < len(text) && text[count]-'0' <= 9 {
		count++
	}
	return count
}

// timestampPairOffsets are the offsets of the pairs of digits in timestampTemplate.
var timestampPairOffsets = [...]int{0, 2, 5, 8, 11, 14, 17}

// appendTimestampKey packs the digits up to the second into 7 bytes, so that a KeyPrefix holds them.
func appendTimestampKey(key, text []byte) []byte {
	key = append(key, timestampClass)
	for _, offset := range timestampPairOffsets {
		if key = append(key, 0); offset < len(text) {
			key[len(key)-1] = text[offset]<<4 | text[offset+1]&15
		}
	}
	return append(append(key, text[min(len(text), secondBytes+1):]...), 0)
}

// appendTextKey orders by the Unicode Collation Algorithm without case and accents, and then bytewise.
func (o *SortOrder) appendTextKey(key, text []byte, validBytes int) []byte {
	// A cut changes at most the weights of the last letters before it.
	const maxChangedBytes = 12
	folded := text
	if slices.ContainsFunc(text, func(next byte) bool { return next >= utf8.RuneSelf }) {
		folded = bytes.Map(foldRune, text)
	}
	o.text = appendSortableDigits(o.text[:0], folded)
	end := min(validBytes+maxChangedBytes, len(o.text))
	for end < len(o.text) && !utf8.RuneStart(o.text[end]) {
		end++
	}
	// The collator reorders the marks of a letter, however many they are.
	end = len(o.text) - len(bytes.TrimLeftFunc(o.text[end:], unicode.IsMark))
	weights := o.computeWeights(o.text[:end])
	if end < len(o.text) && len(weights) < validBytes+maxChangedBytes {
		weights = o.computeWeights(o.text)
	}
	key = append(append(append(key, textClass), weights[:min(len(weights), maxCollationKeyBytes)]...), 0, 0)
	for _, next := range text {
		key = append(key, next+1) // UTF-8 has no byte 0xff, so the terminator is below every byte.
	}
	return append(key, 0)
}

// foldRune maps a decimal digit to ASCII, and a letter to lower case: the collator lacks the newer capitals, such as the Georgian ones.
func foldRune(r rune) rune {
	if r < utf8.RuneSelf || !unicode.IsDigit(r) {
		return unicode.ToLower(r)
	}
	// Unicode has each set of digits in order from 0, and some sets side by side.
	first := r
	for unicode.IsDigit(first - 1) {
		first--
	}
	return '0' + (r-first)%10
}

// computeWeights returns the collation key of text, which is valid until the next call.
func (o *SortOrder) computeWeights(text []byte) []byte {
	if o.collator == nil {
		o.collator, o.collationBuffer = collate.New(language.Und, collate.Loose), new(collate.Buffer)
	}
	o.collationBuffer.Reset()
	return o.collator.Key(o.collationBuffer, text)
}

// appendSortableDigits appends text with each run of digits after its length and without leading zeros, so that 9 sorts before 10.
// collate.Numeric does not serve: it puts "P0 urgent" after "P1 high".
func appendSortableDigits(output, text []byte) []byte {
	for len(text) > 0 {
		count := countLeadingDigits(text)
		if count == 0 {
			output, text = append(output, text[0]), text[1:]
			continue
		}
		digits := bytes.TrimLeft(text[:count], "0")
		output = append(append(output, strings.Repeat("9", len(digits)/9)...), byte('0'+len(digits)%9))
		output, text = append(output, digits...), text[count:]
	}
	return output
}
