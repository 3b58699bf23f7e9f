package attribute

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strconv"
)

// A nonzero number is the exact decimal 0.DIGITS * 10^exponent, where DIGITS has no leading or
// trailing zero. No value passes through a float, so integers of any size compare exactly.
const (
	maxDigitCount = 100
	// The exponent range includes that of float64.
	minExponent = -323
	maxExponent = 309
	// Numbers with an exponent in this range are printed without one.
	minPlainExponent = -5
	maxPlainExponent = 21
	// A float64 prints with at most this many significant digits.
	maxFloatDigitCount = 17
)

var errNumberRange = fmt.Errorf("number is outside the limits of %d significant digits and magnitudes from 1e%d to below 1e%d",
	maxDigitCount, minExponent-1, maxExponent)

// encodeNumber encodes a valid JSON number as its tag, the biased exponent in 2 bytes, and digit+1
// in 4 bits each, ended by zero bits. After tagNegative, all bits are inverted.
func encodeNumber(literal []byte) ([]byte, error) {
	literal, isNegative := bytes.CutPrefix(literal, []byte("-"))
	exponentText := []byte("0")
	if index := bytes.IndexAny(literal, "eE"); index >= 0 {
		literal, exponentText = literal[:index], literal[index+1:]
	}
	integer, fraction, _ := bytes.Cut(literal, []byte("."))
	digits := bytes.TrimLeft(append(integer[:len(integer):len(integer)], fraction...), "0")
	if len(digits) == 0 {
		return []byte{tagZero}, nil
	}
	exponent, err := strconv.ParseInt(string(exponentText), 10, 32)
	exponent += int64(len(digits) - len(fraction))
	digits = bytes.TrimRight(digits, "0")
	if err != nil || exponent < minExponent || exponent > maxExponent || len(digits) > maxDigitCount {
		return nil, errNumberRange
	}
	encoded := make([]byte, 3+len(digits)/2+1)
	encoded[0] = tagPositive
	binary.BigEndian.PutUint16(encoded[1:], uint16(exponent-minExponent))
	for i, digit := range digits {
		encoded[3+i/2] |= (digit - '0' + 1) << (4 * (1 - i%2))
	}
	if isNegative {
		encoded[0] = tagNegative
		invertBits(encoded[1:])
	}
	return encoded, nil
}

func invertBits(data []byte) {
	for i := range data {
		data[i] = ^data[i]
	}
}

// appendNumberJSON is the inverse of encodeNumber for a nonzero number.
func appendNumberJSON(json, encoded []byte) ([]byte, error) {
	if len(encoded) < 4 {
		return nil, errMalformed
	}
	if encoded[0] == tagNegative {
		json = append(json, '-')
		encoded = bytes.Clone(encoded)
		invertBits(encoded[1:])
	}
	exponent := int(binary.BigEndian.Uint16(encoded[1:])) + minExponent
	var digits []byte
	for i := range 2 * len(encoded[3:]) {
		nibble := encoded[3+i/2] >> (4 * (1 - i%2)) & 15
		if nibble == 0 {
			break
		} else if nibble > 10 {
			return nil, errMalformed
		}
		digits = append(digits, '0'+nibble-1)
	}
	if len(digits) == 0 || digits[0] == '0' || exponent > maxExponent {
		return nil, errMalformed
	}
	return appendDecimal(json, digits, exponent), nil
}

func appendDecimal(json, digits []byte, exponent int) []byte {
	switch {
	case exponent < minPlainExponent || exponent > maxPlainExponent && len(digits) <= maxFloatDigitCount:
		json = append(json, digits[0])
		if len(digits) > 1 {
			json = append(append(json, '.'), digits[1:]...)
		}
		return strconv.AppendInt(append(json, 'e'), int64(exponent-1), 10)
	case exponent <= 0:
		return append(append(append(json, "0."...), bytes.Repeat([]byte("0"), -exponent)...), digits...)
	case exponent < len(digits):
		return append(append(append(json, digits[:exponent]...), '.'), digits[exponent:]...)
	default:
		return append(append(json, digits...), bytes.Repeat([]byte("0"), exponent-len(digits))...)
	}
}
