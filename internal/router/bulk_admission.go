package router

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"slices"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/router/ingest"
)

const (
	peekBytes = 1 << 10
	// lineOverheadBytes estimates the memory of a line besides its text.
	lineOverheadBytes = 512
)

// classifyBulk chooses the organization and the class of a bulk request from the start of its first
// line, since the body is not read before admission.
func classifyBulk(x *exchange) (org string, class requestClass) {
	if x.bodyReader == nil {
		return "", classBulk
	}
	prefix, _ := x.peekBody(peekBytes)
	switch first := summarizeLine(bytes.TrimPrefix(prefix, byteOrderMark)); {
	case !first.isPermissionChange():
		return first.org, classBulk
	case x.hasLargeUnreadBody() && !x.isSmallChunkedBody():
		return first.org, classPermissionBulk
	default:
		return first.org, classPermission
	}
}

// isSmallChunkedBody reads ahead, since such a body declares no length.
func (x *exchange) isSmallChunkedBody() bool {
	if x.request.ContentLength >= 0 {
		return false
	}
	_, hasEnded := x.peekBody(maxSmallBodyBytes + 1)
	return hasEnded
}

// peekBody sets x.hasReadFailed after a timeout, since readBody would start a new one. Any other error recurs there.
func (x *exchange) peekBody(byteCount int) (prefix []byte, hasEnded bool) {
	buffered := bufio.NewReaderSize(x.bodyReader, byteCount)
	prefix, err := buffered.Peek(byteCount)
	x.bodyReader, x.hasReadFailed = buffered, x.hasReadFailed || errors.Is(err, os.ErrDeadlineExceeded)
	return prefix, errors.Is(err, io.EOF)
}

// admitEdits moves a request that was admitted for its permission changes to classBulk if it has
// edits too. If that class refuses it, only the edits fail.
func (b *bulkRequest) admitEdits(ctx context.Context, lines []*ingest.Line) {
	x, index := b.exchange, slices.IndexFunc(lines, func(line *ingest.Line) bool { return document.IsEdit(line.Operation) })
	if x.class == classBulk || x.editRefusal != nil || index < 0 {
		return
	}
	ticket, err := b.server.limiters[classBulk].Acquire(ctx, lines[index].Operation.Org, int64(b.bodyBytes+len(lines)*lineOverheadBytes))
	if x.editRefusal = err; err != nil {
		b.writes.RefuseEdits(err)
		return
	}
	x.ticket.Release()
	x.ticket, x.class = ticket, classBulk
}

// releaseBulkTicket moves a request of classBulk to the limiter of classSplitMembership, if that has capacity and the feed may
// hold one of lines. Otherwise held requests would fill their organization's share of classBulk, and delay its other puts.
func (b *bulkRequest) releaseBulkTicket(lines []*ingest.Line) {
	mayBeHeld := func(line *ingest.Line) bool {
		if !isMembership(line.Operation.Kind) {
			return false
		}
		key := keyspace.GetHomeKey(line.Operation.Org)
		home, isSplit := b.server.routing.GetMap().FindPartition(key).Range.FindSplitHome()
		return isSplit && home == key
	}
	x := b.exchange
	if x.class != classBulk || b.bodyBytes > ingest.MaxRecordBytes || !slices.ContainsFunc(lines, mayBeHeld) {
		return
	}
	withoutWait, cancel := context.WithCancel(x.request.Context())
	cancel()
	if ticket, err := b.server.limiters[classSplitMembership].Acquire(withoutWait, x.org, int64(bulkExpansion*b.bodyBytes+len(lines)*lineOverheadBytes)); err == nil {
		x.ticket.Release()
		x.ticket, x.hasSplitMembershipTicket = ticket, true
	}
}
