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

// For each handshakeInterval that a slot's holder waits for a processor, a further handshake runs without a slot, up to
// maxHandshakeBatch. So a busy router still completes 200 a second for each slot, and an RSA handshake takes about 2 ms.
const (
	handshakeInterval = 5 * time.Millisecond
	maxHandshakeBatch = 64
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
	// A waiter receives whether it has a slot.
	waiters []chan bool
}

func getHandshakeSlotCount() int { return max(runtime.GOMAXPROCS(0)/2, 1) }

// admitHandshake is a tls.Config.GetConfigForClient, which follows the read of the client's hello. The socket releases
// the slot before it sends the reply, so a slow client holds none.
func (l *handshakeLimiter) admitHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	hasSlot, err := l.waitForAdmission()
	if err != nil {
		return nil, err
	}
	socket := hello.Conn.(*clientSocket)
	if hasSlot {
		// Otherwise each handshake would end before the next one asks, and none would wait behind the other runnable goroutines.
		yieldTime := time.Now()
		runtime.Gosched()
		l.admitBatch(time.Since(yieldTime))
		socket.handshakeLimiter.Store(l)
	}
	if info := socket.readTCPInfo(); info != nil && info.State != unix.BPF_TCP_ESTABLISHED {
		return nil, errHandshakeAbandoned
	}
	return nil, nil
}

func (l *handshakeLimiter) waitForAdmission() (hasSlot bool, _ error) {
	admitted := make(chan bool, 1)
	l.mutex.Lock()
	if l.freeCount > 0 {
		l.freeCount--
		admitted <- true
	} else {
		l.waiters = append(l.waiters, admitted)
	}
	l.mutex.Unlock()
	select {
	case hasSlot := <-admitted:
		return hasSlot, nil
	case <-time.After(headerTimeout):
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.Index(l.waiters, admitted)
	if index < 0 {
		return <-admitted, nil
	}
	l.waiters = slices.Delete(l.waiters, index, index+1)
	return false, errHandshakeTimeout
}

func (l *handshakeLimiter) admitBatch(yieldDuration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	first := max(len(l.waiters)-min(int(yieldDuration/handshakeInterval), maxHandshakeBatch), 0)
	for _, waiter := range l.waiters[first:] {
		waiter <- false
	}
	l.waiters = l.waiters[:first]
}

func (l *handshakeLimiter) releaseSlot() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if last := len(l.waiters) - 1; last >= 0 {
		l.waiters[last] <- true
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
