package pressure

import (
	"testing"
	"time"
)

func TestYielderSleepsInProportionToItsRunQueueDelay(t *testing.T) {
	start := threadSample{thread: "1", delay: time.Second}
	for name, c := range map[string]struct {
		thread          string
		delay, expected time.Duration
	}{
		"idle machine":    {"1", 0, 0},
		"brief interrupt": {"1", 100 * time.Microsecond, 0},
		"shared core":     {"1", 3 * time.Millisecond, 6 * time.Millisecond},
		"saturated core":  {"1", 100 * time.Millisecond, maxYieldSleep},
		"another thread":  {"2", 3 * time.Millisecond, 0},
	} {
		if actual := computeSleep(start, threadSample{thread: c.thread, delay: start.delay + c.delay}); actual != c.expected {
			t.Errorf("%s: computeSleep = %s, expected %s", name, actual, c.expected)
		}
	}
}
