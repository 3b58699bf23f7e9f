package router

import (
	"crypto/tls"
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

var (
	errHandshakeTimeout   = errors.New("the router had no capacity for the handshake")
	errHandshakeAbandoned = errors.New("the client closed the connection while its handshake waited")
)

// handshakeLimiter bounds the TLS handshakes that compute at once. A client opens a connection for each request that finds
// none idle, so thousands of handshakes would delay the established connections, and that would cause further ones.
// The newest waiter is admitted first: it may carry a revocation, and the oldest has probably been served by another connection.
type handshakeLimiter struct {
	mutex     sync.Mutex
	freeCount int
	waiters   []chan struct{}
}

func getHandshakeSlotCount() int { return max(runtime.GOMAXPROCS(0)/2, 1) }

// admitHandshake is a tls.Config.GetConfigForClient, which follows the read of the client's hello. The socket releases
// the slot before it sends the reply, so a slow client holds none.
func (l *handshakeLimiter) admitHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if !l.acquireSlot() {
		return nil, errHandshakeTimeout
	}
	// Otherwise each handshake would end before the next one asks, and none would wait behind the other runnable goroutines.
	runtime.Gosched()
	socket := hello.Conn.(*clientSocket)
	socket.handshakeLimiter.Store(l)
	if info := socket.readTCPInfo(); info != nil && info.State != unix.BPF_TCP_ESTABLISHED {
		return nil, errHandshakeAbandoned
	}
	return nil, nil
}

func (l *handshakeLimiter) acquireSlot() bool {
	admitted := make(chan struct{})
	l.mutex.Lock()
	if l.freeCount > 0 {
		l.freeCount--
		close(admitted)
	} else {
		l.waiters = append(l.waiters, admitted)
	}
	l.mutex.Unlock()
	select {
	case <-admitted:
		return true
	case <-time.After(headerTimeout):
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.Index(l.waiters, admitted)
	if index >= 0 {
		l.waiters = slices.Delete(l.waiters, index, index+1)
	}
	return index < 0
}

func (l *handshakeLimiter) releaseSlot() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if last := len(l.waiters) - 1; last >= 0 {
		close(l.waiters[last])
		l.waiters = l.waiters[:last]
	} else {
		l.freeCount++
	}
}

// endHandshakeWork releases the slot of s, if it has one.
func (s *clientSocket) endHandshakeWork() {
	if limiter := s.handshakeLimiter.Swap(nil); limiter != nil {
		limiter.releaseSlot()
	}
}

// Close implements net.Conn.
func (s *clientSocket) Close() error {
	s.endHandshakeWork()
	return s.Socket.Close()
}
