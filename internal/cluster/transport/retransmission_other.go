//go:build !linux

package transport

import (
	"syscall"
	"time"
)

func setRetransmissionTimeout(syscall.RawConn, time.Duration) error { return nil }

func trySetSendBuffer(syscall.RawConn, int, time.Duration) bool { return false }
