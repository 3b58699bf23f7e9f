package router

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/api"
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
	buffered := bufio.NewReaderSize(x.bodyReader, peekBytes)
	x.bodyReader = buffered
	// A read error recurs in readBody.
	prefix, _ := buffered.Peek(peekBytes)
	org, isTextFree := inspectLinePrefix(bytes.TrimPrefix(prefix, byteOrderMark))
	switch {
	case !isTextFree:
		return org, classBulk
	case x.hasLargeUnreadBody() && !x.isSmallChunkedBody():
		return org, classPermissionBulk
	default:
		return org, classPermission
	}
}

// isSmallChunkedBody reads ahead, since such a body declares no length.
func (x *exchange) isSmallChunkedBody() bool {
	if x.request.ContentLength >= 0 {
		return false
	}
	buffered := bufio.NewReaderSize(x.bodyReader, maxSmallBodyBytes+1)
	x.bodyReader = buffered
	_, err := buffered.Peek(maxSmallBodyBytes + 1)
	return errors.Is(err, io.EOF)
}

// inspectLinePrefix returns what the members before the end of prefix show.
func inspectLinePrefix(prefix []byte) (org string, isTextFree bool) {
	decoder := jsontext.NewDecoder(bytes.NewReader(prefix))
	if token, err := decoder.ReadToken(); err != nil || token.Kind() != '{' {
		return "", false
	}
	for {
		token, err := decoder.ReadToken()
		if err != nil || token.Kind() != '"' {
			return org, isTextFree
		}
		name := token.String()
		// A long list of principals can push "op" out of the prefix.
		isTextFree = isTextFree || name == "allow" || name == "deny"
		if name != "op" && name != "org" || decoder.PeekKind() != '"' {
			_ = decoder.SkipValue() // The next read fails too.
		} else if value, err := decoder.ReadToken(); err == nil && name == "org" {
			org = value.String()
		} else if err == nil {
			isTextFree = value.String() != operationNames[kindPut] && value.String() != operationNames[kindSetAttributes]
		}
	}
}

// reserveLineBytes charges x for the lines that its admission did not anticipate.
func reserveLineBytes(x *exchange, lineCount int) error {
	anticipatedBytes := (bulkExpansion - 1) * max(x.request.ContentLength, 0)
	return x.ticket.ReserveBytes(max(int64(lineCount)*lineOverheadBytes-anticipatedBytes, 0))
}

// admitPuts moves a request that was admitted for its permission changes to classBulk if it holds
// puts too. If that class refuses it, only the puts fail, unless a reset depends on their order.
func (s *server) admitPuts(ctx context.Context, x *exchange, items []bulkItem, bodyBytes int) {
	isPut := func(item bulkItem) bool { return isEdit(item.operation.GetKind()) && !item.isRevokingPut }
	firstPut := slices.IndexFunc(items, isPut)
	if x.class == classBulk || firstPut < 0 {
		return
	}
	ticket, err := s.limiters[classBulk].Acquire(ctx, items[firstPut].operation.Org, int64(bodyBytes+len(items)*lineOverheadBytes))
	if err == nil {
		x.ticket.Release()
		x.ticket, x.class = ticket, classBulk
		return
	}
	hasReset := slices.ContainsFunc(items, func(item bulkItem) bool { return isResetItem(&item) })
	for i := range items {
		if isPut(items[i]) || hasReset && items[i].operation != nil {
			items[i].setOutcome(api.WriteResult{}, err)
			items[i].operation = nil
		}
	}
}

// releaseBulkTicket moves a request of classBulk to the limiter of classSplitMembership, if that has capacity and the feed may
// hold one of items. Otherwise held requests would fill their organization's share of classBulk, and delay its other puts.
func (s *server) releaseBulkTicket(x *exchange, items []bulkItem, bodyBytes int) {
	mayBeHeld := func(item bulkItem) bool {
		if !isMembership(item.kind) {
			return false
		}
		home, isSplit := s.getMap().FindPartition(item.key).Range.FindSplitHome()
		return isSplit && home == item.key
	}
	if x.class != classBulk || bodyBytes > maxRecordBytes || !slices.ContainsFunc(items, mayBeHeld) {
		return
	}
	if ticket, err := s.acquireSecondTicket(x, classSplitMembership, int64(bulkExpansion*bodyBytes+len(items)*lineOverheadBytes)); err == nil {
		x.ticket.Release()
		x.ticket, x.hasSplitMembershipTicket = ticket, true
	}
}
