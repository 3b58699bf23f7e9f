package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http/httputil"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/frame"
)

// A download is one request frame and a response in HTTP's chunked coding, on a TLS connection that carries nothing
// else meanwhile. That saves the buffer copies and goroutines of a gRPC stream (journal/build-pipeline.md).

const (
	// downloadBufferBytes is the size of a download's socket calls.
	downloadBufferBytes = 256 << 10
	// A client closes an unused connection after idleDownloadTimeout, long before the server would.
	idleDownloadTimeout = 10 * time.Second
	// The large responses of a server share totalSendBufferBytes, which Linux doubles. That bounds what a request's messages queue
	// behind on a slow link, as no rate does (journal/worker-yield.md). A path longer than maxBoundedRoundTrip needs more in flight.
	totalSendBufferBytes = 768 << 10
	minSendBufferBytes   = 128 << 10
	maxBoundedRoundTrip  = 5 * time.Millisecond
)

// DownloadHandler writes the response to request. After an error, the client's read fails.
type DownloadHandler func(ctx context.Context, request []byte, response io.Writer) error

// RegisterDownloadService makes the server answer Pool.Download for protocol.
func (s *Server) RegisterDownloadService(protocol string, handle DownloadHandler) {
	s.links.services[getALPNName(protocol)] = func(ctx context.Context, connection *tls.Conn) {
		ciphertext := connection.NetConn().(*ciphertextBuffer)
		ciphertext.isBuffering = true
		if tcp, isTCP := ciphertext.Conn.(*socket); isTCP {
			// A client closes its window while it waits for its disk.
			_ = setRetransmissionTimeout(tcp.descriptor, idleConnectionTimeout) // The read fails too.
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		context.AfterFunc(ctx, func() { _ = ciphertext.Close() })
		for err := error(nil); err == nil; {
			response := &downloadWriter{chunks: httputil.NewChunkedWriter(connection), ciphertext: ciphertext, largeResponseCount: &s.largeResponseCount}
			var request []byte
			_ = connection.SetReadDeadline(time.Now().Add(idleConnectionTimeout)) // The read fails too.
			if request, err = frame.ReadInto(connection, nil); err == nil {
				err = handle(ctx, request, response)
			}
			if response.byteCount >= minSendBufferBytes {
				s.largeResponseCount.Add(-1)
			}
			if err == nil {
				err = errors.Join(response.chunks.Close(), response.flush())
			}
		}
	}
}

type downloadWriter struct {
	chunks     io.WriteCloser
	ciphertext *ciphertextBuffer
	// largeResponseCount includes this response once byteCount has reached minSendBufferBytes.
	largeResponseCount         *atomic.Int64
	byteCount, sendBufferBytes int
}

// shareSendBuffer precedes a write of byteCount.
func (w *downloadWriter) shareSendBuffer(byteCount int) {
	wasLarge := w.byteCount >= minSendBufferBytes
	if w.byteCount += byteCount; w.byteCount < minSendBufferBytes {
		return
	} else if !wasLarge {
		w.largeResponseCount.Add(1)
	}
	shareBytes := max(totalSendBufferBytes/int(w.largeResponseCount.Load()), minSendBufferBytes)
	if tcp, isTCP := w.ciphertext.Conn.(*socket); isTCP && shareBytes != w.sendBufferBytes && trySetSendBuffer(tcp.descriptor, shareBytes, maxBoundedRoundTrip) {
		w.sendBufferBytes = shareBytes
	}
}

func (w *downloadWriter) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, downloadBufferBytes) {
		w.shareSendBuffer(len(chunk))
		_, err := w.chunks.Write(chunk)
		if err = errors.Join(err, w.flush()); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (w *downloadWriter) flush() error {
	records := w.ciphertext.takeBytes()
	defer releaseBuffer(records)
	_ = w.ciphertext.SetWriteDeadline(time.Now().Add(idleConnectionTimeout)) // The write fails too.
	_, err := w.ciphertext.Conn.Write(*records)
	return err
}

// bufferedSocket reads many TLS records with one call.
type bufferedSocket struct {
	net.Conn
	input *bufio.Reader
}

func (s bufferedSocket) Read(data []byte) (int, error) { return s.input.Read(data) }

type downloadKey struct {
	target   Target
	protocol string
}

type downloadConnection struct {
	*bufio.ReadWriter
	socket net.Conn
	// keepOpen reports false if the idle connection has been closed.
	keepOpen func() bool
}

// idleDownloads holds the unused connections, oldest first.
type idleDownloads struct {
	mutex       sync.Mutex
	connections map[downloadKey][]*downloadConnection
}

func (d *idleDownloads) takeConnection(key downloadKey) *downloadConnection {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if idle := d.connections[key]; len(idle) > 0 && idle[len(idle)-1].keepOpen() {
		taken := idle[len(idle)-1]
		d.connections[key] = slices.Delete(idle, len(idle)-1, len(idle))
		return taken
	}
	return nil
}

func (d *idleDownloads) putConnection(ctx context.Context, key downloadKey, idle *downloadConnection) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, idleDownloadTimeout)
	stop := context.AfterFunc(ctx, func() {
		_ = idle.socket.Close()
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.connections[key] = slices.DeleteFunc(d.connections[key], func(other *downloadConnection) bool { return other == idle })
	})
	idle.keepOpen = func() bool {
		defer cancel()
		return stop()
	}
	if d.connections == nil {
		d.connections = map[downloadKey][]*downloadConnection{}
	}
	d.connections[key] = append(d.connections[key], idle)
}

// Download sends request to the download service of protocol at target, and passes the response to consume.
// A read fails when ctx ends, or after readTimeout.
func (p *Pool) Download(ctx context.Context, target Target, protocol string, request Message, readTimeout time.Duration,
	consume func(io.Reader) error,
) error {
	key := downloadKey{target, protocol}
	connection := p.downloads.takeConnection(key)
	if connection == nil {
		secured, err := p.connectTLS(ctx, target, protocol)
		if err != nil {
			return err
		}
		ciphertext := secured.NetConn().(*ciphertextBuffer)
		ciphertext.Conn = bufferedSocket{ciphertext.Conn, bufio.NewReaderSize(ciphertext.Conn, downloadBufferBytes)}
		buffered := bufio.NewReadWriter(bufio.NewReader(secured), bufio.NewWriter(secured))
		connection = &downloadConnection{ReadWriter: buffered, socket: ciphertext}
	}
	keepOpen := context.AfterFunc(ctx, func() { _ = connection.socket.Close() })
	response := &downloadReader{chunks: httputil.NewChunkedReader(connection.Reader), socket: connection.socket, timeout: readTimeout}
	err := errors.Join(frame.WriteMessage(connection.Writer, request), connection.Flush())
	if err == nil {
		err = consume(response)
	}
	if keepOpen() && response.hasEnded {
		p.downloads.putConnection(p.ctx, key, connection)
	} else {
		_ = connection.socket.Close()
	}
	return err
}

type downloadReader struct {
	chunks   io.Reader
	socket   net.Conn
	timeout  time.Duration
	hasEnded bool
}

func (r *downloadReader) Read(data []byte) (int, error) {
	_ = r.socket.SetReadDeadline(time.Now().Add(r.timeout)) // The read fails too.
	count, err := r.chunks.Read(data)
	r.hasEnded = errors.Is(err, io.EOF)
	return count, err
}
