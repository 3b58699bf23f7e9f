package workload

import (
	"time"

	"github.com/genswitch/genswitch/internal/testing/history"
)

// maxClockDrift bounds the difference between the rates of two monotonic clocks. Linux corrects the frequency of each by at most 500 ppm.
const maxClockDrift = 0.001

// clockOffset brackets the leader's time minus a follower's. It needs no synchronized clocks and no symmetric network:
// a follower's reading lies between the sending of the request for it and the arrival of the reply.
type clockOffset struct {
	// min and max hold at readingTime, on the follower's clock.
	min, max    time.Duration
	readingTime history.Time
	hasReading  bool
	// A clock has stepped by up to stepSize by stepTime, as when a virtual machine is suspended.
	stepSize time.Duration
	stepTime history.Time
}

// addReading narrows the bounds by followerTime, which was read between the leader's times start and end.
// It returns false if the reading contradicts the earlier ones, which it then replaces.
func (c *clockOffset) addReading(start, followerTime, end history.Time) (isConsistent bool) {
	newMin, newMax := start-followerTime, end-followerTime
	oldMin, oldMax := c.getBounds(followerTime)
	isConsistent = !c.hasReading || newMin <= oldMax && oldMin <= newMax
	if !isConsistent {
		c.stepSize, c.stepTime = c.stepSize+max(newMax, oldMax)-min(newMin, oldMin), followerTime
	} else if c.hasReading {
		newMin, newMax = max(newMin, oldMin), min(newMax, oldMax)
	}
	c.min, c.max, c.readingTime, c.hasReading = newMin, newMax, followerTime, true
	return isConsistent
}

// getBounds returns the least and the greatest possible offset at followerTime.
func (c *clockOffset) getBounds(followerTime history.Time) (minOffset, maxOffset time.Duration) {
	margin := time.Duration(maxClockDrift * float64((followerTime - c.readingTime).Abs()))
	if followerTime <= c.stepTime {
		margin += c.stepSize
	}
	return c.min - margin, c.max + margin
}

// convertSearch moves a follower's scheduled search to the leader's clock. Its interval then contains the real one, so that
// no correct answer is a violation, and its latency stays exact. It returns by how much the interval has grown.
func (c *clockOffset) convertSearch(search *history.Search) (growth time.Duration) {
	startOffset, _ := c.getBounds(search.Start)
	_, endOffset := c.getBounds(search.End)
	search.Start, search.Scheduled, search.End = search.Start+startOffset, search.Scheduled+endOffset, search.End+endOffset
	if page := search.FirstPage; page != nil {
		pageOffset, _ := c.getBounds(page.Start)
		page.Start += pageOffset
	}
	return endOffset - startOffset
}
