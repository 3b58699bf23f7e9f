package delayproxy

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// preciseTimer is a timerfd. On Linux the Go runtime waits for its own timers in whole milliseconds, which can double a delay of 1 ms.
type preciseTimer struct {
	descriptor int
	file       *os.File
}

func newPreciseTimer() (preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return preciseTimer{}, err
	}
	return preciseTimer{descriptor, os.NewFile(uintptr(descriptor), "timerfd")}, nil
}

// sleepFor requires a positive duration.
func (t preciseTimer) sleepFor(duration time.Duration) error {
	if err := unix.TimerfdSettime(t.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(duration.Nanoseconds())}, nil); err != nil {
		return err
	}
	var expirationCount [8]byte
	_, err := t.file.Read(expirationCount[:])
	return err
}

func (t preciseTimer) close() { _ = t.file.Close() }
