package router

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/genswitch/genswitch/internal/load/admission"
)

// refusedLine replaces a line that salvagePermissionChanges drops, so that the others keep their numbers.
var refusedLine = []byte("-\n")

// salvageStallTimeout bounds the wait for each progressBytes of a refused body.
const salvageStallTimeout = time.Second

// salvagePermissionChanges reads the body of a request that classBulk has refused, and keeps only the lines without text and the revoking puts.
// It reports whether x is now an admitted request of classPermissionBulk, whose other lines fail with refusal.
func (s *server) salvagePermissionChanges(x *exchange, refusal error) bool {
	if x.hasReadFailed {
		return false
	}
	remaining := &remainingBody{exchange: x}
	body := &io.LimitedReader{R: io.MultiReader(bytes.NewReader(x.body), remaining), N: maxBulkBodyBytes + 1}
	x.reportRefusal()
	x.releaseTicket()
	filter := permissionFilter{server: s, x: x, puts: revokingLineFilter{server: s, body: remaining}}
	defer filter.puts.stopChecking()
	err := filter.readLines(bufio.NewReaderSize(body, streamBufferBytes))
	if x.ticket != nil {
		if eviction := x.ticket.EndTransfer(); eviction != nil {
			err = eviction
			x.writer.Header().Set("Connection", "close")
		}
	}
	if x.refusal = refusal; err != nil || body.N == 0 {
		return false
	}
	filter.admitRevokingPuts()
	return x.ticket != nil && x.class == classPermissionBulk
}

// remainingBody reads what is left of a request's body, unless that stalls.
type remainingBody struct {
	*exchange
	bytesUntilDeadline int
}

// renewDeadline keeps the router's own delay before the next read from counting as a stall.
func (r *remainingBody) renewDeadline() { r.bytesUntilDeadline = 0 }

func (r *remainingBody) Read(buffer []byte) (int, error) {
	if r.bodyReader == nil {
		return 0, io.EOF
	}
	if r.bytesUntilDeadline <= 0 {
		r.bytesUntilDeadline = progressBytes
		_ = r.controller.SetReadDeadline(time.Now().Add(salvageStallTimeout))
		if r.ticket != nil {
			if err := r.ticket.ReportProgress(); err != nil {
				return 0, err
			}
		}
	}
	count, err := r.bodyReader.Read(buffer)
	if r.bytesUntilDeadline -= count; err == io.EOF {
		r.endBody()
	}
	return count, err
}

// permissionFilter collects the permission changes of a body in x.body. It takes a ticket only once it needs
// memory, so that a flood of puts does not fill classPermissionBulk.
type permissionFilter struct {
	server *server
	x      *exchange
	// droppedLines has a refusedLine or a newline for each line since the last one that was kept.
	droppedLines []byte
	puts         revokingLineFilter
}

var errResetInBody = errors.New("the body has a reset, which no line may pass")

func (f *permissionFilter) readLines(lines *bufio.Reader) error {
	for isLineStart, isKept := true, false; ; {
		text, readErr := lines.ReadSlice('\n')
		if isLineStart {
			f.puts.lineNumber++
			switch isKept = isLineOfKinds(text, permissionKinds); {
			case len(text) < streamBufferBytes && isLineOfKinds(text, resetKinds):
				f.x.class = classPermissionBulk
				return errResetInBody
			case isKept:
				f.x.class = classPermissionBulk
			case isBlank(text) && readErr == nil:
				f.droppedLines = append(f.droppedLines, '\n')
			case !isBlank(text) || readErr != io.EOF:
				f.droppedLines = append(f.droppedLines, refusedLine...)
				if len(text) >= minLineBytes {
					f.x.refusedEdits.addLine(findDocumentKey(text), f.puts.lineNumber)
				}
			}
		}
		if !isKept {
			f.puts.addText(text, !errors.Is(readErr, bufio.ErrBufferFull))
			text = nil
		}
		if isKept || len(f.droppedLines) > streamBufferBytes {
			if err := f.keepText(text); err != nil {
				return err
			}
		}
		switch isLineStart = readErr == nil; {
		case readErr == io.EOF:
			return f.finishBody()
		case !isLineStart && !errors.Is(readErr, bufio.ErrBufferFull):
			return readErr
		}
	}
}

func (f *permissionFilter) finishBody() error {
	f.puts.checkCandidates()
	if f.puts.stopChecking(); f.x.ticket == nil {
		return nil
	}
	return f.keepText(nil)
}

// admitRevokingPuts moves a request that has such puts to the limiter of classRevokingText, so that their text holds no
// capacity of other permission changes. If that limiter is full, they are refused like the other puts.
func (f *permissionFilter) admitRevokingPuts() {
	x := f.x
	if len(x.revokingLines) == 0 {
		return
	}
	ticket, err := f.server.acquireSecondTicket(x, classRevokingText, bulkExpansion*int64(len(x.body)+len(f.droppedLines)+f.puts.keptBytes))
	if err != nil {
		x.revokingLines = nil
		return
	}
	if x.ticket != nil {
		x.ticket.Release()
	}
	x.ticket, x.class, x.body = ticket, classPermissionBulk, append(x.body, f.droppedLines...)
}

// acquireSecondTicket does not wait while x holds capacity of permission changes. The client's retry has only its puts.
func (s *server) acquireSecondTicket(x *exchange, class requestClass, byteCount int64) (*admission.Ticket, error) {
	ctx, cancel := context.WithCancel(x.request.Context())
	defer cancel()
	if x.ticket != nil {
		cancel()
	}
	return s.limiters[class].Acquire(ctx, x.org, byteCount)
}

// keepText appends droppedLines and text to x.body.
func (f *permissionFilter) keepText(text []byte) (err error) {
	x := f.x
	if x.ticket == nil {
		org, _ := inspectLinePrefix(text[:min(len(text), peekBytes)])
		x.org = cmp.Or(org, x.org)
		x.org = x.getChargedOrg()
		if x.ticket, err = f.server.limiters[classPermissionBulk].Acquire(x.request.Context(), x.org, 0); err != nil {
			return err
		}
		x.ticket.BeginTransfer(x.interruptRead)
	}
	if err := x.ticket.ReserveBytes(bulkExpansion * int64(len(f.droppedLines)+len(text))); err != nil {
		return err
	}
	x.body, f.droppedLines = append(append(x.body, f.droppedLines...), text...), f.droppedLines[:0]
	return nil
}
