package batching

import (
	"errors"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// preciseTimer is a timerfd. The runtime's timers sleep in whole milliseconds, plus the timer slack.
type preciseTimer struct {
	file       *os.File
	descriptor syscall.RawConn
}

// newPreciseTimer may also call onExpiry when the timer has not expired.
func newPreciseTimer(onExpiry func()) (*preciseTimer, error) {
	number, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	t := &preciseTimer{file: os.NewFile(uintptr(number), "timerfd")}
	if t.descriptor, err = t.file.SyscallConn(); err != nil {
		return nil, errors.Join(err, t.file.Close())
	}
	// The poller is edge-triggered, so the count of expirations need not be read. Closing the file ends the loop.
	go func() { _ = t.descriptor.Read(func(uintptr) bool { onExpiry(); return false }) }()
	return t, nil
}

func (t *preciseTimer) startTimer(delay time.Duration) (err error) {
	controlErr := t.descriptor.Control(func(number uintptr) {
		err = unix.TimerfdSettime(int(number), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}, nil)
	})
	return errors.Join(controlErr, err)
}

func (t *preciseTimer) closeTimer() error { return t.file.Close() }
