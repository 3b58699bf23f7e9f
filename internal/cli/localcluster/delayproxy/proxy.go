// Package delayproxy forwards TCP connections with a constant delay in each direction. It needs no
// privileges, and affects only the connections that are made to it.
package delayproxy

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

// One direction of a connection holds at most maxQueuedChunks reads of maxChunkBytes. Then its sender blocks.
const (
	maxChunkBytes   = 32 << 10
	maxQueuedChunks = 128
)

const acceptRetryDelay = 5 * time.Millisecond

// Network is a set of proxies with the same delay.
type Network struct {
	oneWayDelay time.Duration
	delays      delayHistogram
}

// NewNetwork returns a Network whose proxies add half of roundTripTime in each direction.
func NewNetwork(roundTripTime time.Duration) *Network {
	return &Network{oneWayDelay: roundTripTime / 2}
}

// StartProxy forwards each TCP connection of listener to targetAddress. stop closes listener and all its
// connections.
func (n *Network) StartProxy(listener net.Listener, targetAddress string) (stop func() error) {
	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	tasks.Go(func() {
		for ctx.Err() == nil {
			connection, err := listener.Accept()
			if err != nil {
				// After EMFILE, the connection stays in the listener's backlog until a descriptor is free.
				ctxtime.TrySleep(ctx, acceptRetryDelay)
				continue
			}
			tasks.Go(func() { n.forwardConnection(ctx, connection, targetAddress) })
		}
	})
	return func() error {
		cancel()
		err := listener.Close()
		tasks.Wait()
		return err
	}
}

// chunk is the result of one read. Its data is nil at the end of the stream.
type chunk struct {
	data     []byte
	readTime time.Time
}

// forwardConnection reports a failure to both peers by closing their connections.
func (n *Network) forwardConnection(ctx context.Context, client net.Conn, targetAddress string) {
	target, err := new(net.Dialer).DialContext(ctx, "tcp", targetAddress)
	if err != nil {
		_ = client.Close()
		return
	}
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { _, _ = client.Close(), target.Close() })
	for source, destination := range map[net.Conn]net.Conn{client: target, target: client} {
		chunks := make(chan chunk, maxQueuedChunks)
		group.Go(func() error { return readChunks(ctx, source, chunks) })
		group.Go(func() error { return n.writeChunks(ctx, destination.(*net.TCPConn), chunks) })
	}
	_ = group.Wait()
}

// readChunks treats a reset as the end of the stream, so that the data before it is still delivered.
func readChunks(ctx context.Context, source io.Reader, chunks chan<- chunk) error {
	buffer := make([]byte, maxChunkBytes)
	for {
		byteCount, _ := source.Read(buffer) // A TCP connection returns either data or an error.
		next := chunk{readTime: time.Now()}
		if byteCount > 0 {
			next.data = bytes.Clone(buffer[:byteCount])
		}
		select {
		case chunks <- next:
		case <-ctx.Done():
			return ctx.Err()
		}
		if next.data == nil {
			return nil
		}
	}
}

func (n *Network) writeChunks(ctx context.Context, destination *net.TCPConn, chunks <-chan chunk) error {
	timer, err := newPreciseTimer()
	if err != nil {
		return err
	}
	defer timer.close()
	for {
		var next chunk
		select {
		case next = <-chunks:
		case <-ctx.Done():
			return ctx.Err()
		}
		if remaining := n.oneWayDelay - time.Since(next.readTime); remaining > 0 {
			if err := timer.sleepFor(remaining); err != nil {
				return err
			}
		}
		if next.data == nil {
			return destination.CloseWrite()
		}
		n.delays.addSample(time.Since(next.readTime))
		if _, err := destination.Write(next.data); err != nil {
			return err
		}
	}
}
