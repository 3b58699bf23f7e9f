//go:build !linux

package transport

import "syscall"

func setRetransmissionTimeout(_, _ string, _ syscall.RawConn) error { return nil }
