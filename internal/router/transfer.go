package router

import (
	"cmp"
	"errors"
	"io"
	"os"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
)

const (
	// A client has baseTransferTimeout, plus a second for each minTransferRate bytes, to send a body
	// or to receive one.
	baseTransferTimeout = 10 * time.Second
	minTransferRate     = 512 << 10
	// progressBytes is the part of a body after which its transfer reports progress.
	progressBytes = 64 << 10
	// The rest of a refused body is read and dropped, up to this size.
	maxDiscardedBytes = 256 << 20
	initialBodyBytes  = 4 << 10
)

func getTransferDeadline(byteCount int64) time.Time {
	return time.Now().Add(baseTransferTimeout + time.Duration(byteCount/minTransferRate)*time.Second)
}

// setReadDeadline can fail only on a closed connection, which the next read reports.
func (x *exchange) setReadDeadline(byteCount int64) {
	_ = x.controller.SetReadDeadline(getTransferDeadline(byteCount))
}

func (x *exchange) interruptRead() { _ = x.controller.SetReadDeadline(time.Now()) }

func (x *exchange) endBody() {
	x.bodyReader = nil
	// A deadline that expired during the handler would cancel the request's context.
	_ = x.controller.SetReadDeadline(time.Time{})
}

// receiveBody fills x.body. Meanwhile, other requests can evict x.
func (x *exchange) receiveBody(maxBytes int64) error {
	if x.bodyReader == nil {
		return nil
	}
	x.ticket.BeginTransfer(x.interruptRead)
	err := x.readBody(maxBytes)
	if eviction := x.ticket.EndTransfer(); eviction != nil {
		// An expired read deadline cancels the context of every later request on the connection.
		x.writer.Header().Set("Connection", "close")
		x.hasReadFailed = true
		return eviction
	}
	return err
}

// readBody relies on the ticket to cover a declared length, and grows it with any other.
func (x *exchange) readBody(maxBytes int64) error {
	for nextReportBytes := 0; ; {
		if len(x.body) == cap(x.body) {
			if err := x.growBody(maxBytes); err != nil {
				return err
			}
			// The new deadline may have replaced that of an eviction.
			nextReportBytes = 0
		}
		if len(x.body) >= nextReportBytes {
			if err := x.ticket.ReportProgress(); err != nil {
				return err
			}
			nextReportBytes = len(x.body) + progressBytes
		}
		count, err := x.bodyReader.Read(x.body[len(x.body):cap(x.body)])
		x.body = x.body[:len(x.body)+count]
		switch {
		case err == io.EOF:
			x.endBody()
			return x.checkBodyLength(maxBytes)
		case errors.Is(err, os.ErrDeadlineExceeded):
			x.hasReadFailed = true
			// The request may be valid, so its client must retry it.
			return apierror.New(apierror.Overloaded, "request body: timeout after %d bytes", len(x.body))
		case err != nil:
			return newInvalidError("request body: %v", err)
		}
	}
}

func (x *exchange) growBody(maxBytes int64) error {
	if err := x.checkBodyLength(maxBytes); err != nil {
		return err
	}
	capacity := x.request.ContentLength + 1
	if x.request.ContentLength < 0 {
		capacity = min(max(2*int64(len(x.body)), initialBodyBytes), maxBytes+1)
		if err := x.ticket.ReserveBytes(capacity - int64(len(x.body))); err != nil {
			return err
		}
	}
	x.setReadDeadline(capacity)
	x.body = append(make([]byte, 0, capacity), x.body...)
	return nil
}

// sendBody calls write, which passes the body to x.Write. If x still has a ticket, other requests can evict it meanwhile.
func (x *exchange) sendBody(write func() error) error {
	if x.ticket == nil {
		return write()
	}
	x.ticket.BeginTransfer(func() { _ = x.controller.SetWriteDeadline(time.Now()) })
	return cmp.Or(write(), x.ticket.EndTransfer())
}

// Write sends a part of the response body, within a deadline that depends on its size.
func (x *exchange) Write(data []byte) (writtenBytes int, err error) {
	if err := x.controller.SetWriteDeadline(getTransferDeadline(int64(len(data)))); err != nil {
		return 0, err
	}
	for part := range slices.Chunk(data, progressBytes) {
		if x.ticket != nil {
			if err := x.ticket.ReportProgress(); err != nil {
				return writtenBytes, err
			}
		}
		count, err := x.writer.Write(part)
		writtenBytes += count
		if err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}
