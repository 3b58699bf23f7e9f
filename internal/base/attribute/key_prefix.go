package attribute

import (
	"encoding/binary"
	"math"
	"time"
)

// KeyPrefixBytes is the number of bytes of a sort key in a KeyPrefix, and in each further part of the key.
const KeyPrefixBytes = 8

// KeyPrefix is the start of an ascending sort key as a big-endian number, plus MultipleElementsFlag. It holds ten digits
// of a number, and a timestamp up to its second. Values with different prefixes are ordered as those are.
type KeyPrefix uint64

const (
	// MultipleElementsFlag marks the prefix of an array that has several elements other than null.
	MultipleElementsFlag KeyPrefix = 1 << 63
	classShift                     = 8 * (KeyPrefixBytes - 1)
)

func getClassStart(class byte) KeyPrefix { return KeyPrefix(class) << classShift }

// IsString reports whether p is the prefix of one timestamp or text.
func (p KeyPrefix) IsString() bool {
	return p >= getClassStart(timestampClass) && p < getClassStart(textClass+1)
}

func loadKeyPart(key []byte, partIndex int) uint64 {
	var padded [KeyPrefixBytes]byte
	copy(padded[:], key[min(len(key), KeyPrefixBytes*partIndex):])
	return binary.BigEndian.Uint64(padded[:])
}

// BuildKeyPart returns KeyPrefixBytes of the ascending key of the first element of value. Part 0 is a KeyPrefix.
func (o *SortOrder) BuildKeyPart(value []byte, partIndex int) uint64 {
	key, elementCount := o.buildAscendingKey(value, KeyPrefixBytes*(partIndex+1))
	if elementCount > 1 && partIndex == 0 {
		return loadKeyPart(key, 0) | uint64(MultipleElementsFlag)
	}
	return loadKeyPart(key, partIndex)
}

// CutKeyPart is BuildKeyPart, without MultipleElementsFlag, for a result of BuildKey.
func (o *SortOrder) CutKeyPart(key []byte, partIndex int) uint64 {
	if o.key = append(o.key[:0], key...); o.IsDescending {
		invertBits(o.key)
	}
	return loadKeyPart(o.key, partIndex)
}

// PartOrder turns results of BuildKeyPart into numbers that increase in the direction of a SortOrder. The zero value changes no number.
type PartOrder struct{ clearedBits, invertedBits uint64 }

// GetPartOrder returns the order of one part of the keys.
func (o *SortOrder) GetPartOrder(partIndex int) (order PartOrder) {
	if partIndex == 0 {
		order.clearedBits = uint64(MultipleElementsFlag)
	}
	if o.IsDescending {
		order.invertedBits = math.MaxUint64
	}
	return order
}

// GetRank returns the number for part.
func (o PartOrder) GetRank(part uint64) uint64 { return part&^o.clearedBits ^ o.invertedBits }

// BuildTimestampPrefix returns the prefix of the second of instant. Outside the years 0 to 9999, it is a bound of all timestamps.
func BuildTimestampPrefix(instant time.Time) KeyPrefix {
	switch instant = instant.UTC(); {
	case instant.Year() < 0:
		return getClassStart(timestampClass)
	case instant.Year() > maxYear:
		return getClassStart(timestampClass + 1)
	}
	year, month, day := instant.Date()
	hour, minute, second := instant.Clock()
	prefix := KeyPrefix(timestampClass)
	for _, pair := range [...]int{year / 100, year % 100, int(month), day, hour, minute, second} {
		prefix = prefix<<8 | KeyPrefix(pair/10<<4|pair%10)
	}
	return prefix
}

// convertUnixTime returns the prefix of the timestamp that a number stands for, whose last fractionDigitCount whole digits are a
// fraction of a second. It returns 0 unless p is that of a number from 0 to below 10^10 seconds, whose second it holds.
func (p KeyPrefix) convertUnixTime(fractionDigitCount int) KeyPrefix {
	const maxDigitCount = 10
	class, digitCount := byte(p>>classShift), int(uint16(p>>(4*maxDigitCount)))+minExponent-fractionDigitCount
	if class != tagZero && class != tagPositive || digitCount > maxDigitCount {
		return 0
	}
	var seconds int64
	for i := range digitCount {
		seconds = 10*seconds + max(int64(p>>(4*(maxDigitCount-1-i))&15)-1, 0)
	}
	return BuildTimestampPrefix(time.Unix(seconds, 0))
}

// DecodeTimestamp is the inverse of BuildTimestampPrefix. isValid is false for a time that no calendar has, such as February 30.
func (p KeyPrefix) DecodeTimestamp() (instant time.Time, isValid bool) {
	getPair := func(index int) int {
		pair := int(byte(p >> (classShift - 8*(index+1))))
		return pair>>4*10 + pair&15
	}
	instant = time.Date(100*getPair(0)+getPair(1), time.Month(getPair(2)), getPair(3), getPair(4), getPair(5), getPair(6), 0, time.UTC)
	return instant, BuildTimestampPrefix(instant) == p
}
