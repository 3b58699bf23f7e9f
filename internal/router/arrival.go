package router

import (
	"context"
	"crypto/tls"
	"net"
	"time"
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
	if socket, hasSocket := x.request.Context().Value(socketKey{}).(*clientSocket); hasSocket {
		if info := socket.readTCPInfo(); info != nil {
			age := time.Duration(info.Last_data_recv)*time.Millisecond - maxKernelTick
			return x.startTime.Add(min(time.Since(x.startTime)-age, 0))
		}
	}
	return x.startTime
}
