package client

import "time"

const minBuildPollInterval = 20 * time.Millisecond

// GetPollInterval returns how long to wait before asking again whether generation is ready: half of its expected remaining time,
// and at most maxInterval.
func GetPollInterval(generation *Generation, maxInterval time.Duration) time.Duration {
	if generation.Paused || generation.Progress.ETASeconds == 0 && generation.Progress.BytesDone < generation.Progress.BytesTotal {
		return maxInterval
	}
	return min(max(time.Duration(generation.Progress.ETASeconds/2*float64(time.Second)), minBuildPollInterval), maxInterval)
}
