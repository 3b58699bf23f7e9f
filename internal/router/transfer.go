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
	// or to receive one. That time restarts after each progressBytes: a request that needs the capacity evicts a slow transfer.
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

// readBody relies on the ticket to cover a declared length, and grows it with any other body.
func (x *exchange) readBody(maxBytes int64) error {
	for nextReportBytes, deadlineBytes := int64(0), int64(0); ; {
		if x.filter.hasReachedPermissionChange() {
			return errPermissionChange
		}
		if x.receivedBytes >= deadlineBytes {
			deadlineBytes = max(x.request.ContentLength+1, min(2*x.receivedBytes, maxBytes+1), initialBodyBytes)
			nextReportBytes = 0
		}
		if x.receivedBytes >= nextReportBytes {
			// The new deadline may replace that of an eviction, which ReportProgress then returns.
			x.setReadDeadline(deadlineBytes)
			if err := x.ticket.ReportProgress(); err != nil {
				return err
			}
			nextReportBytes = x.receivedBytes + progressBytes
		}
		if err := x.growBody(maxBytes); err != nil {
			return err
		}
		free := x.body[len(x.body):cap(x.body)]
		count, err := x.bodyReader.Read(free)
		if x.receivedBytes += int64(count); x.filter != nil {
			count = len(x.filter.removeContent(free[:count]))
		}
		x.body = x.body[:len(x.body)+count]
		switch {
		case err == io.EOF:
			x.endBody()
			return x.checkBodyLength(maxBytes)
		case errors.Is(err, os.ErrDeadlineExceeded):
			x.hasReadFailed = true
			// The request may be valid, so its client must retry it.
			return apierror.New(apierror.Overloaded, "request body: timeout after %d bytes", x.receivedBytes)
		case err != nil:
			return newInvalidError("request body: %v", err)
		}
	}
}

// growBody makes room in x.body for the next read.
func (x *exchange) growBody(maxBytes int64) error {
	minFreeBytes, minCapacity := 1, initialBodyBytes
	if x.filter != nil {
		// A filtered body may never fill its last bytes, and would then be read in steps of that size.
		minFreeBytes, minCapacity = filteredBodyBytes/2, filteredBodyBytes
	}
	if err := x.checkBodyLength(maxBytes); err != nil || cap(x.body)-len(x.body) >= minFreeBytes {
		return err
	}
	capacity := x.request.ContentLength + 1
	if x.request.ContentLength < 0 || x.filter != nil {
		capacity = min(int64(max(2*cap(x.body), minCapacity)), maxBytes+int64(minFreeBytes))
		if err := x.reserveBytes(capacity - int64(cap(x.body))); err != nil {
			return err
		}
	}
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

// Write sends a part of the response body, within a timeout that depends on its size.
func (x *exchange) Write(data []byte) (writtenBytes int, err error) {
	for part := range slices.Chunk(data, progressBytes) {
		if err := x.controller.SetWriteDeadline(getTransferDeadline(int64(len(data)))); err != nil {
			return writtenBytes, err
		}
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
