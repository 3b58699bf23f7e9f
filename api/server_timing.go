package api

import (
	"strconv"
	"strings"
	"time"
)

// ServerTimingHeader of the response to a search has the time that it took in the router, as in "router;dur=12", in whole milliseconds.
// The rest of its latency is the round trip to that router.
const ServerTimingHeader = "Server-Timing"

const serverTimingPrefix = "router;dur="

// FormatServerTiming returns the value of ServerTimingHeader for duration.
func FormatServerTiming(duration time.Duration) string {
	return serverTimingPrefix + strconv.FormatInt(duration.Milliseconds(), 10)
}

// ParseServerTiming reverses FormatServerTiming. It ignores the metrics that a proxy has appended.
func ParseServerTiming(value string) (duration time.Duration, isValid bool) {
	metric, _, _ := strings.Cut(value, ",")
	milliseconds, hasPrefix := strings.CutPrefix(metric, serverTimingPrefix)
	duration, err := time.ParseDuration(milliseconds + "ms")
	return duration, hasPrefix && err == nil && duration >= 0
}
