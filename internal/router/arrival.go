package router

import (
	"context"
	"crypto/tls"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// maxKernelTick bounds the rounding error of the times in TCP_INFO.
const maxKernelTick = 10 * time.Millisecond

type socketKey struct{}

// attachSocket is the ConnContext of the HTTP server.
func attachSocket(ctx context.Context, connection net.Conn) context.Context {
	if encrypted, isTLS := connection.(*tls.Conn); isTLS {
		connection = encrypted.NetConn()
	}
	return context.WithValue(ctx, socketKey{}, connection)
}

// getArrivalTime returns a time by which this machine had received the request. The kernel knows it even if the
// process was paused.
func (x *exchange) getArrivalTime() time.Time {
	arrivalTime := x.startTime
	socket, hasSocket := x.request.Context().Value(socketKey{}).(syscall.Conn)
	if !hasSocket {
		return arrivalTime
	}
	// These calls fail only for a closed connection, which cancels the request.
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				age := time.Duration(info.Last_data_recv)*time.Millisecond - maxKernelTick
				arrivalTime = x.startTime.Add(min(time.Since(x.startTime)-age, 0))
			}
		})
	}
	return arrivalTime
}
