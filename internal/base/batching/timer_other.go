//go:build !linux

package batching

import "time"

type preciseTimer struct{ timer *time.Timer }

func newPreciseTimer(onExpiry func()) (*preciseTimer, error) {
	return &preciseTimer{time.AfterFunc(0, onExpiry)}, nil
}

func (t *preciseTimer) startTimer(delay time.Duration) error {
	t.timer.Reset(delay)
	return nil
}

func (t *preciseTimer) closeTimer() error {
	t.timer.Stop()
	return nil
}
