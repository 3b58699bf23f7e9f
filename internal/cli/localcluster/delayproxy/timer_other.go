//go:build !linux

package delayproxy

import "time"

type preciseTimer struct{}

func newPreciseTimer() (preciseTimer, error) { return preciseTimer{}, nil }

func (preciseTimer) sleepFor(duration time.Duration) error {
	time.Sleep(duration)
	return nil
}

func (preciseTimer) close() {}
