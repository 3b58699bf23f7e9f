package analysis

import (
	"bytes"
	"slices"
	"strings"
	"unicode/utf8"
)

const (
	// minPaddedDigits keeps times and dates such as 09:05 from counting as padded numbers.
	minPaddedDigits = 3
	// Groups of digits are joined if together they have as many as a phone or card number.
	minJoinedDigits, maxJoinedDigits = 7, 19
	// A group of completeDigits is a whole phone number.
	completeDigits    = 10
	maxSeparatorRunes = 3
	digitSpaces       = " \u00a0\u202f"
	digitSeparators   = digitSpaces + "()-/\u2010\u2011\u2013"
	// twoDigitCountryCodes are those of ITU-T E.164. The codes 1 and 7 have one digit, and all others three.
	twoDigitCountryCodes = "20 27 30 31 32 33 34 36 39 40 41 43 44 45 46 47 48 49 51 52 53 54 55 56 57 58 60 61 62 63 64 65 66 81 82 84 86 90 91 92 93 94 95 98"
)

func isNumber(text []byte) bool {
	return !slices.ContainsFunc(text, func(character byte) bool { return !isASCIIDigit(character) })
}

// removeLeadingZeros respells 0042 as 42, and INC0042 as INC42 and 42.
func (r *respeller) removeLeadingZeros(index int) {
	token, letterCount := r.getToken(index), 0
	for letterCount < len(token) && isASCIILetter(token[letterCount]) {
		letterCount++
	}
	digits := token[letterCount:]
	if len(digits) < minPaddedDigits || digits[0] != '0' || len(token) > maxRespelledBytes || !isNumber(digits) {
		return
	}
	if digits = bytes.TrimLeft(digits, "0"); len(digits) == 0 {
		return
	}
	if letterCount > 0 {
		r.addRespelling(index, index, false, token[:letterCount], digits)
	} else if index > 0 && isNumber(r.getToken(index-1)) && (string(r.getSeparator(index)) == "." || string(r.getSeparator(index)) == ",") {
		return // The zeros of 1.005 and 1,050 are significant.
	}
	r.addRespelling(index, index, letterCount > 0 || index == 0 && len(digits) < minPaddedDigits, digits)
}

// findDigitGroups appends the digits of the number that starts with the token at first to digits, and returns the token after it.
func (r *respeller) findDigitGroups(digits []byte, first int, hasPlus bool) (_ []byte, end int) {
	dotCount, maxGroupBytes, isPunctuated := 0, 0, false
	for end = first; end < len(r.ends) && isNumber(r.getToken(end)) && maxGroupBytes < completeDigits; end++ {
		group := r.getToken(end)
		if end > first {
			separator := r.getSeparator(end)
			isDot, isSpace := string(separator) == ".", len(bytes.Trim(separator, digitSpaces)) == 0
			// A single digit would make 1-11-2022 equal 11-1-2022. In "555-0143 24 hours", the space ends the number.
			if !isDot && (len(bytes.Trim(separator, digitSeparators)) > 0 || utf8.RuneCount(separator) > maxSeparatorRunes) ||
				!hasPlus && (len(group) == 1 || len(group) >= completeDigits) ||
				isPunctuated && len(digits) >= minJoinedDigits && bytes.ContainsAny(separator, digitSpaces) {
				break
			}
			if isPunctuated = !isSpace && !bytes.ContainsAny(separator, "()"); isDot {
				dotCount++
			}
		}
		if maxGroupBytes = max(maxGroupBytes, len(group)); len(digits) <= maxJoinedDigits {
			digits = append(digits, group[:min(len(group), maxJoinedDigits+1)]...)
		}
	}
	if isDecimal, isAddress := dotCount == 1 && end == first+2 && !hasPlus, dotCount == 3 && maxGroupBytes <= 3; isDecimal || isAddress {
		return nil, end
	}
	return digits, end
}

// joinDigitGroups respells the number that starts with the token at first without separators and leading zeros, and also
// without its country code. It returns the token after that number.
func (r *respeller) joinDigitGroups(first int) int {
	hasPlus := bytes.HasSuffix(bytes.TrimSuffix(r.text[:r.starts[first]], []byte("(")), []byte("+"))
	digits, end := r.findDigitGroups(make([]byte, 0, 2*maxJoinedDigits+2), first, hasPlus)
	significant := bytes.TrimLeft(digits, "0")
	if len(significant) < minJoinedDigits || len(digits) > maxJoinedDigits {
		return end
	}
	if end > first+1 {
		r.addRespelling(first, end-1, false, significant)
	}
	isNorthAmerican := len(digits) == completeDigits+1 && digits[0] == '1'
	if !hasPlus && !isNorthAmerican && (len(digits)-len(significant) != len("00") || len(significant) < completeDigits) {
		return end
	}
	codeBytes := 3
	if significant[0] == '1' || significant[0] == '7' {
		codeBytes = 1
	} else if strings.Contains(twoDigitCountryCodes, string(significant[:2])) {
		codeBytes = 2
	}
	if national := bytes.TrimLeft(significant[codeBytes:], "0"); len(national) >= minJoinedDigits {
		r.addRespelling(first, end-1, false, national)
	}
	return end
}

// MayContinueNumber reports whether word, a bare word of a query, can be some groups of a number that has spaces.
func (s *Scheme) MayContinueNumber(word string) bool {
	return strings.ContainsAny(word, "0123456789") && strings.Trim(word, "0123456789+.,?!"+digitSeparators) == "" &&
		slices.Contains(s.Analyzer.Filters, filterNumberVariants)
}
