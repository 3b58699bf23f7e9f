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

// convertSearch moves a follower's scheduled search to the leader's clock.
func (c *clockOffset) convertSearch(search *history.Search) (growth time.Duration) {
	return shiftSearch(search, c.getBounds)
}

// revertSearch moves a scheduled search from the leader's clock to the follower's.
func (c *clockOffset) revertSearch(search *history.Search) (growth time.Duration) {
	return shiftSearch(search, func(leaderTime history.Time) (minOffset, maxOffset time.Duration) {
		// The follower's time is not known exactly, so take the wider bounds of its earliest and its latest value.
		earlyMin, earlyMax := c.getBounds(leaderTime - c.max - c.stepSize)
		lateMin, lateMax := c.getBounds(leaderTime - c.min)
		return -max(earlyMax, lateMax), -min(earlyMin, lateMin)
	})
}

// shiftSearch leaves search with an interval that contains the real one, so that no correct answer is a violation, and with
// its exact latency. It returns by how much the interval has grown.
func shiftSearch(search *history.Search, getBounds func(history.Time) (minOffset, maxOffset time.Duration)) (growth time.Duration) {
	startOffset, _ := getBounds(search.Start)
	_, endOffset := getBounds(search.End)
	search.Start, search.Scheduled, search.End = search.Start+startOffset, search.Scheduled+endOffset, search.End+endOffset
	if page := search.FirstPage; page != nil {
		pageOffset, _ := getBounds(page.Start)
		search.FirstPage = &history.FirstPage{Start: page.Start + pageOffset, Documents: page.Documents}
	}
	return endOffset - startOffset
}
