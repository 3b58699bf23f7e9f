package attribute

import (
	"math"
	"strconv"
	"time"
)

// minUnixMilliseconds is in 1973 as milliseconds, and after the year 5000 as seconds.
const minUnixMilliseconds = 1e11

// GetUnixTime returns the latest time in an encoded value, which is nil for an absent attribute: a timestamp, or Unix
// seconds or milliseconds. The result is in seconds, and minus infinity if there is none.
func GetUnixTime(value []byte) float64 {
	latest := math.Inf(-1)
	for scalar := range ListElements(value) {
		latest = max(latest, convertToUnixTime(scalar))
	}
	return latest
}

// FindUnixTime is GetUnixTime for the named one of encoded attributes.
func FindUnixTime(encoded []byte, name string) float64 {
	return GetUnixTime(FindValue(encoded, name))
}

func convertToUnixTime(scalar []byte) float64 {
	var buffer instantBuffer
	if isNumber(scalar) {
		text, _ := appendScalarJSON(buffer[:0], scalar)
		number, _ := strconv.ParseFloat(string(text), 64) // Stored numbers are valid.
		if number >= minUnixMilliseconds {
			return number / 1000
		}
		return number
	}
	if startsWithDate(scalar) {
		const layout = "2006-01-02T15:04:05"
		text := normalizeScalar(scalar, &buffer)[1:]
		length := min(len(text), len(layout))
		if instant, err := time.Parse(layout[:length], string(text[:length])); err == nil {
			return float64(instant.Unix())
		}
	}
	return math.Inf(-1)
}
