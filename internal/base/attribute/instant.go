package attribute

import (
	"bytes"
	"regexp"
	"strings"
	"time"
)

const (
	dateBytes   = len("2006-01-02")
	hourBytes   = len("2006-01-02T15")
	minuteBytes = len("2006-01-02T15:04")
	secondBytes = len("2006-01-02T15:04:05")
	maxYear     = 9999
)

// instantBuffer holds a normalized timestamp of any usual length.
type instantBuffer [40]byte

// normalizeScalar returns the form in which a scalar is compared. For a timestamp, that is the RFC 3339 string of
// its time in UTC without an offset or trailing zeros, and at midnight only the date. The bytewise order of these
// strings is that of their instants. The result aliases scalar or buffer.
func normalizeScalar(scalar []byte, buffer *instantBuffer) []byte {
	if !mayBeTimestamp(scalar) {
		return scalar
	}
	return normalizeTimestamp(scalar, buffer)
}

func mayBeTimestamp(scalar []byte) bool {
	return len(scalar) > minuteBytes && scalar[1+hourBytes] == ':'
}

func normalizeTimestamp(scalar []byte, buffer *instantBuffer) []byte {
	separator := scalar[1+dateBytes]
	if !startsWithDate(scalar) || separator != 'T' && separator != 't' && separator != ' ' {
		return scalar
	}
	seconds, zone := cutSeconds(scalar[1+minuteBytes:])
	isUTC := string(zone) == "Z" || len(zone) == 0 || string(zone) == "z" || string(zone) == " UTC"
	switch {
	case len(seconds) > 0 && isUTC && separator == 'T':
		return trimZeros(scalar[:len(scalar)-len(zone)])
	case len(seconds) == 0 && !isUTC && separator == ' ':
		return scalar // "2006-01-02 09:00-12:00" is a period.
	case len(seconds) == 0:
		seconds = []byte(":00")
	}
	text := append(buffer[:0], scalar[:1+minuteBytes]...)
	text[1+dateBytes] = 'T'
	if !isUTC {
		var instant time.Time
		if instant.UnmarshalText(appendOffset(append(text[1:], ":00"...), zone)) != nil {
			return scalar
		}
		text = appendUTCMinute(text[:1], instant)
	}
	// Offsets are whole minutes, so the seconds keep their digits, even those of a leap second.
	return trimZeros(append(text, seconds...))
}

// cutSeconds splits ":05" or ":05.999" from the start of text.
func cutSeconds(text []byte) (seconds, rest []byte) {
	isDigit := func(index int) bool { return index < len(text) && text[index]-'0' <= 9 }
	if !isDigit(1) || !isDigit(2) || text[0] != ':' {
		return nil, text
	}
	end := len(":05")
	if isDigit(end+1) && text[end] == '.' {
		for end++; isDigit(end); {
			end++
		}
	}
	return text[:end], text[end:]
}

// appendOffset appends zone, which is +07, +0700 or +07:00 after an optional space, as +07:00.
func appendOffset(text, zone []byte) []byte {
	const hoursBytes = len("+07")
	switch zone = bytes.TrimPrefix(zone, []byte(" ")); len(zone) {
	case hoursBytes:
		return append(append(text, zone...), ":00"...)
	case len("+0700"):
		return append(append(text, zone[:hoursBytes]...), ':', zone[hoursBytes], zone[hoursBytes+1])
	case len("+07:00"):
		return append(text, zone...)
	default:
		return text
	}
}

// trimZeros takes the scalar of a timestamp without its offset.
func trimZeros(scalar []byte) []byte {
	if len(scalar) > 1+secondBytes {
		scalar = bytes.TrimSuffix(bytes.TrimRight(scalar, "0"), []byte("."))
	}
	return bytes.TrimSuffix(scalar, []byte("T00:00:00"))
}

func appendUTCMinute(text []byte, instant time.Time) []byte {
	if instant = instant.UTC(); instant.Year() > maxYear {
		// A year of five digits would sort first.
		return instant.AppendFormat(append(text, "9999-12-32T"...), "15:04")
	}
	return instant.AppendFormat(text, time.RFC3339)[:len(text)+minuteBytes]
}

// startsWithDate reports whether scalar is a string that starts like 2006-01-02.
func startsWithDate(scalar []byte) bool {
	return len(scalar) > dateBytes && startsWithYear(scalar) && scalar[5] == '-' && scalar[8] == '-'
}

func startsWithYear(scalar []byte) bool {
	return len(scalar) > 4 && scalar[0] == tagString && max(scalar[1]-'0', scalar[2]-'0', scalar[3]-'0', scalar[4]-'0') <= 9
}

// IsTime reports whether text is a valid date or timestamp, or is meant as a relative time.
func IsTime(text string) bool {
	normalized := normalizeScalar(append([]byte{tagString}, text...), new(instantBuffer))[1:]
	if !isNormalizedTimestamp(normalized) {
		return relativePrefixPattern.MatchString(text)
	}
	// The seconds are not parsed, since they can be those of a leap second.
	const layout = "2006-01-02T15:04"
	_, err := time.Parse(layout[:min(len(text), len(layout))], text[:dateBytes]+strings.NewReplacer(" ", "T", "t", "T").Replace(text[dateBytes:min(len(text), len(layout))]))
	return err == nil
}

// timestampStartPattern matches a year, a month, and whatever starts with a date.
var timestampStartPattern = regexp.MustCompile(`^\d{4}($|-($|\d\d($|-($|\d\d))))`)
