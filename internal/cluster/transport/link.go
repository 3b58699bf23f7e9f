package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	maxQueuedBytes = 128 << 20
	// queuedOverheadBytes approximates the memory of a queued message beyond its encoding.
	queuedOverheadBytes = 256
	// targetFrameBytes bounds a frame, except for its last message.
	targetFrameBytes = 1 << 20
	maxFrameBytes    = targetFrameBytes + MaxMessageBytes
	// maxInlineWriteBytes is the most that a caller of Flush encrypts and writes itself.
	maxInlineWriteBytes  = 64 << 10
	maxReusedQueueLength = 16
	lengthBytes          = 4
)

var (
	errLinkClosed   = errors.New("the link was closed")
	errInvalidFrame = errors.New("a message length exceeds its frame")
)

var sentMessageCount, sentFrameCount atomic.Uint64

// CountSentMessages returns the number of messages that all links of the process have sent.
func CountSentMessages() uint64 { return sentMessageCount.Load() }

// CountSentFrames is CountSentMessages for frames, including keepalives.
func CountSentFrames() uint64 { return sentFrameCount.Load() }

// Link carries frequent small messages in both directions of one TLS connection. The sender's own
// goroutine encrypts and writes, and the reading goroutine handles what it reads: each handoff
// between goroutines would cost as much as the system call. journal/messaging.md has the figures.
//
// A frame is a little-endian uint32 length and that many bytes of messages, each with the same kind
// of length. An empty frame is a keepalive, which the accepting side returns.
type Link struct {
	// ctx ends with the link, and its cause is the reason.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// The connections are set before the first holder of isWriting releases it.
	connection *tls.Conn
	ciphertext *ciphertextBuffer
	// readCount counts the reads of the socket, and frameCount the frames that were sent.
	readCount, frameCount atomic.Uint64
	// received is the reading goroutine's buffer for the argument of a FrameHandler.
	received [][]byte

	mutex sync.Mutex
	queue []queuedMessage
	// previousFrame is the next queue. The only writer has encoded it by then.
	previousFrame  []queuedMessage
	queuedBytes    int
	needsKeepalive bool
	// isWriting gives one goroutine the right to write. It is also set until the link is connected,
	// and after a failed write.
	isWriting bool
}

type queuedMessage struct {
	message Message
	size    int
	// written, if not nil, is closed once the socket has taken the message.
	written chan struct{}
}

// FrameHandler receives the encoded messages of one frame, which are valid until it returns. An error
// ends the link.
type FrameHandler func(messages [][]byte) error

func newLink(ctx context.Context) *Link {
	l := &Link{isWriting: true}
	l.ctx, l.cancel = context.WithCancelCause(ctx)
	return l
}

// attachConnection takes a connection whose handshake is complete, and sends what is queued.
func (l *Link) attachConnection(connection *tls.Conn) {
	l.connection, l.ciphertext = connection, connection.NetConn().(*ciphertextBuffer)
	l.ciphertext.isBuffering = true
	context.AfterFunc(l.ctx, func() { _ = l.ciphertext.Close() })
	go l.writeQueue(nil)
}

// GetContext returns a context that ends with the link, with the reason as its cause.
func (l *Link) GetContext() context.Context { return l.ctx }

// Close ends the link and discards its queue.
func (l *Link) Close() { l.cancel(errLinkClosed) }

// QueueMessage adds a message for the next Flush, and returns false if the queue is full or the link
// has ended. The message must not change afterwards.
func (l *Link) QueueMessage(message Message) bool { return l.enqueueMessage(message, nil) }

// writeLargeMessage sends a message of over maxInlineWriteBytes, and waits until it is written or the link ends.
// It returns false where QueueMessage does.
func (l *Link) writeLargeMessage(message Message) bool {
	written := make(chan struct{})
	if !l.enqueueMessage(message, written) {
		return false
	}
	l.Flush()
	select {
	case <-written:
	case <-l.ctx.Done():
	}
	return true
}

func (l *Link) enqueueMessage(message Message, written chan struct{}) bool {
	size := message.SizeVT()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queuedBytes >= maxQueuedBytes || l.ctx.Err() != nil {
		return false
	}
	l.queue, l.queuedBytes = append(l.queue, queuedMessage{message, size, written}), l.queuedBytes+size+queuedOverheadBytes
	return true
}

// Flush sends the queued messages. It never waits for the network or for another sender: a
// goroutine writes whatever is large or does not fit into the socket's buffer.
func (l *Link) Flush() {
	l.mutex.Lock()
	if l.isWriting || !l.hasOutputLocked() {
		l.mutex.Unlock()
		return
	}
	l.isWriting = true
	target, isSocket := l.ciphertext.Conn.(*socket)
	if !isSocket || l.queuedBytes > maxInlineWriteBytes {
		l.mutex.Unlock()
		go l.writeQueue(nil)
		return
	}
	frame := l.takeFrameLocked()
	l.mutex.Unlock()
	encrypted := l.encryptFrame(frame)
	if count := target.tryWrite(*encrypted); count < len(*encrypted) {
		*encrypted = slices.Delete(*encrypted, 0, count)
		go l.writeQueue(encrypted)
		return
	}
	releaseBuffer(encrypted)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isWriting = l.hasOutputLocked(); l.isWriting {
		go l.writeQueue(nil)
	}
}

func (l *Link) sendKeepalive() {
	l.mutex.Lock()
	l.needsKeepalive = true
	l.mutex.Unlock()
	l.Flush()
}

func (l *Link) hasOutputLocked() bool { return len(l.queue) > 0 || l.needsKeepalive }

// writeQueue requires isWriting. It writes encrypted, if not nil, and then frames until none is left.
func (l *Link) writeQueue(encrypted *[]byte) {
	var notifications []chan struct{}
	for {
		if encrypted != nil {
			if _, err := l.ciphertext.Conn.Write(*encrypted); err != nil {
				l.cancel(err)
				return
			}
			releaseBuffer(encrypted)
		}
		for ; len(notifications) > 0; notifications = notifications[1:] {
			close(notifications[0])
		}
		l.mutex.Lock()
		if l.isWriting = l.hasOutputLocked(); !l.isWriting {
			l.mutex.Unlock()
			return
		}
		frame := l.takeFrameLocked()
		l.mutex.Unlock()
		for _, queued := range frame {
			if queued.written != nil {
				notifications = append(notifications, queued.written)
			}
		}
		encrypted = l.encryptFrame(frame)
	}
}

func (l *Link) takeFrameLocked() (frame []queuedMessage) {
	if l.needsKeepalive {
		l.needsKeepalive = false
		return nil
	}
	count, frameBytes := 0, 0
	for ; count < len(l.queue) && frameBytes < targetFrameBytes; count++ {
		frameBytes += l.queue[count].size + queuedOverheadBytes
	}
	if l.queuedBytes -= frameBytes; count == len(l.queue) {
		frame, l.queue, l.previousFrame = l.queue, l.previousFrame[:0], l.queue[:0]
		if cap(frame) > maxReusedQueueLength {
			l.previousFrame = nil
		}
		return frame
	}
	frame, l.queue = l.queue[:count], l.queue[count:]
	return frame
}

// encryptFrame ends the link if it fails.
func (l *Link) encryptFrame(frame []queuedMessage) *[]byte {
	sentMessageCount.Add(uint64(len(frame)))
	sentFrameCount.Add(1)
	l.frameCount.Add(1)
	buffer := acquireBuffer()
	defer releaseBuffer(buffer)
	data := binary.LittleEndian.AppendUint32(*buffer, 0)
	var err error
	for i := 0; i < len(frame) && err == nil; i++ {
		size := frame[i].size
		data = binary.LittleEndian.AppendUint32(data, uint32(size))
		data = slices.Grow(data, size)[:len(data)+size]
		_, err = frame[i].message.MarshalToSizedBufferVT(data[len(data)-size:])
	}
	clear(frame)
	binary.LittleEndian.PutUint32(data, uint32(len(data)-lengthBytes))
	if *buffer = data; err == nil {
		_, err = l.connection.Write(data)
	}
	if err != nil {
		l.cancel(err)
	}
	return l.ciphertext.takeBytes()
}

// ReceiveFrames passes the frames of an accepted link to handle, until the link ends.
func (l *Link) ReceiveFrames(handle FrameHandler) {
	l.ciphertext.onRead = l.newProgressReporter()
	l.readFrames(handle, l.sendKeepalive)
}

func (l *Link) readFrames(handle FrameHandler, onKeepalive func()) {
	var header [lengthBytes]byte
	for l.ctx.Err() == nil {
		_, err := io.ReadFull(l.connection, header[:])
		if length := int(binary.LittleEndian.Uint32(header[:])); err == nil && length == 0 {
			onKeepalive()
		} else if err == nil {
			err = l.readFrame(length, handle)
		}
		if err != nil {
			l.cancel(err)
		}
	}
}

func (l *Link) readFrame(length int, handle FrameHandler) error {
	if length > maxFrameBytes {
		return fmt.Errorf("a frame has %d bytes, the limit is %d", length, maxFrameBytes)
	}
	buffer := acquireBuffer()
	defer releaseBuffer(buffer)
	*buffer = slices.Grow(*buffer, length)[:length]
	if _, err := io.ReadFull(l.connection, *buffer); err != nil {
		return err
	}
	l.received = l.received[:0]
	defer func() { clear(l.received) }()
	for data := *buffer; len(data) > 0; {
		if len(data) < lengthBytes || int(binary.LittleEndian.Uint32(data)) > len(data)-lengthBytes {
			return errInvalidFrame
		}
		end := lengthBytes + int(binary.LittleEndian.Uint32(data))
		l.received, data = append(l.received, data[lengthBytes:end]), data[end:]
	}
	return handle(l.received)
}

// ciphertextBuffer lies between TLS and the socket. Once isBuffering, it collects what TLS writes, so
// that encryption never blocks and all records of a frame share a system call.
type ciphertextBuffer struct {
	net.Conn
	binding     *clusterBinding
	isBuffering bool
	// onRead, if set, follows each read of the socket. It belongs to the reading goroutine.
	onRead func()

	// mutex is needed because the reading goroutine writes TLS alerts.
	mutex sync.Mutex
	data  *[]byte
}

func (b *ciphertextBuffer) Read(data []byte) (int, error) {
	count, err := b.Conn.Read(data)
	if b.onRead != nil && count > 0 {
		b.onRead()
	}
	return count, err
}

func (b *ciphertextBuffer) Write(data []byte) (int, error) {
	if !b.isBuffering {
		return b.Conn.Write(data)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.data == nil {
		b.data = acquireBuffer()
	}
	*b.data = append(*b.data, data...)
	return len(data), nil
}

func (b *ciphertextBuffer) Close() error {
	b.binding.removeConnection(b)
	return b.Conn.Close()
}

func (b *ciphertextBuffer) takeBytes() (data *[]byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if data, b.data = b.data, nil; data == nil {
		return acquireBuffer()
	}
	return data
}

// frameBuffers leaves an idle link without a buffer.
var frameBuffers = sync.Pool{New: func() any { return new([]byte) }}

func acquireBuffer() *[]byte { return frameBuffers.Get().(*[]byte) }

func releaseBuffer(buffer *[]byte) {
	if cap(*buffer) <= 4*targetFrameBytes {
		*buffer = (*buffer)[:0]
		frameBuffers.Put(buffer)
	}
}
