package history

import "time"

// Second describes the requests that were scheduled during one second.
type Second struct {
	Start          Time    `json:"start_ns"`
	Queries        Latency `json:"queries"`
	Edits          Latency `json:"edits"`
	Revocations    Latency `json:"revocations"`
	EditVisibility Latency `json:"edit_visibility"`
	// DegradedCount counts the requests that were stale, refused or failed, if only in their first attempt.
	DegradedCount int64 `json:"degraded_count"`
}

// summarizeSeconds omits the seconds in which the sorted samples have none.
func summarizeSeconds(samples []sample) (seconds []Second) {
	for len(samples) > 0 {
		start := samples[0].Time.Truncate(time.Second)
		selected := selectSamples(samples, start, start+time.Second)
		f := summarizeSamples(selected)
		seconds = append(seconds, Second{start, f.Queries, f.Edits, f.Revocations, f.EditVisibility, f.GetDegradedCount()})
		samples = samples[len(selected):]
	}
	return seconds
}
