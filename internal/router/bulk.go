package router

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	// maxBulkLines exceeds the number of valid lines that fit in maxBulkBodyBytes.
	maxBulkLines = 1_500_000
	// parseBlockBytes is the amount of lines that one goroutine parses.
	parseBlockBytes = 128 << 10
	// minErasureTimeout is what an erasure gets after other lines have timed out.
	minErasureTimeout = time.Second
)

var byteOrderMark, newline = []byte("\uFEFF"), []byte("\n")

// bulkItem is one non-blank line and its outcome.
type bulkItem struct {
	api.BulkItem

	// operation is nil if the line is invalid or has been written. kind and key outlive it.
	operation *pb.Operation
	kind      pb.OperationKind
	key       keyspace.Key
	// adminLine is nil unless the line is valid and needs the admin role.
	adminLine *adminLine
	// partitionID is from the map with which the request began. Only a request of several windows sets it.
	partitionID keyspace.PartitionID
	// isMisrouted means that the last attempt met a split, and mayBeApplied that the outcome of one is unknown.
	isMisrouted, mayBeApplied bool
	// isRevokingPut gives a put the priority of a permission change.
	isRevokingPut bool
	// isRefusedGrant means that refuseGrants has failed the line, and not its partition.
	isRefusedGrant bool
	// isOrdered means that the request has api.OrderedHeader.
	isOrdered bool
}

func (i *bulkItem) setOutcome(result api.WriteResult, err error) {
	i.Status, i.WriteResult, i.Code, i.Detail = http.StatusOK, result, "", ""
	if i.isMisrouted = apierror.HasCode(err, apierror.WrongRange); i.mayBeApplied {
		err = convertRefusalToUnavailable(err)
	}
	if err != nil {
		status, public := classifyError(err)
		i.Status, i.Code, i.Detail = status, string(public.Code), public.Detail
	}
}

type bulkResponseJSON struct {
	api.BulkResponse
	Items bulkItemList `json:"items"`
}

func (s *server) handleBulk(ctx context.Context, x *exchange) (response, error) {
	x.body = bytes.TrimPrefix(x.body, byteOrderMark)
	bodyBytes, lineCount := len(x.body), countLines(x.body)
	if lineCount > maxBulkLines {
		return response{}, newInvalidError("request body has %d lines, the limit is %d", lineCount, maxBulkLines)
	}
	if err := reserveLineBytes(x, min(lineCount, maxWindowLines)); err != nil {
		return response{}, err
	}
	current, err := s.waitForMap(ctx)
	if err != nil {
		return response{}, err
	}
	ctx = withBulkDeadline(ctx, time.Now(), bodyBytes)
	result, failures := &bulkResponseJSON{}, partitionFailures{}
	erasureTimeout, isOrdered := requestTimeout, x.request.Header.Get(api.OrderedHeader) == "true"
	for precedingCount := 0; len(x.body) > 0; {
		if err := result.Items.compressWindow(); err != nil {
			return response{}, err
		}
		window, rest := x.body, []byte(nil)
		if lineCount > maxWindowLines {
			window, rest = cutWindow(x.body)
		}
		items, err := s.parseItems(ctx, x, window, precedingCount)
		if err != nil && precedingCount > 0 {
			return response{}, convertRefusalToUnavailable(err)
		} else if err != nil {
			return response{}, err
		}
		for i := range items {
			items[i].isOrdered = isOrdered
		}
		x.body, precedingCount = rest, precedingCount+bytes.Count(window, newline)
		if err := s.logAdminLineStarts(x, items); err != nil {
			return response{}, err
		}
		if lineCount > maxWindowLines {
			failures.failLaterItems(current, items)
		}
		aclPuts := listACLPuts(items)
		s.admitPuts(ctx, x, items, bodyBytes)
		s.releaseBulkTicket(x, items, bodyBytes)
		erasures, others := takeErasures(items)
		startTime := time.Now()
		x.refusedEdits.addItems(items)
		s.writeItems(ctx, s.getMap(), s.refuseGrants(ctx, &x.refusedEdits, others))
		s.retryRevokingItems(ctx, x, aclPuts)
		x.refusedEdits.addItems(items)
		if slices.ContainsFunc(items, func(item bulkItem) bool { return item.Status == http.StatusServiceUnavailable }) {
			// Unavailable partitions cost the request one timeout in all.
			erasureTimeout = max(erasureTimeout-time.Since(startTime), minErasureTimeout)
		}
		failures.addFailedItems(items)
		result.Items.lastWindow, result.Items.erasures = items, append(result.Items.erasures, erasures...)
		for i := range items {
			if !items[i].isPendingErasure() {
				s.countBulkItem(x, result, &items[i])
			}
		}
	}
	s.writeErasures(ctx, result.Items.erasures, erasureTimeout)
	for _, erasure := range result.Items.erasures {
		s.countBulkItem(x, result, erasure)
	}
	return response{body: result, isStreamed: true}, nil
}

func (s *server) countBulkItem(x *exchange, result *bulkResponseJSON, item *bulkItem) {
	s.logAdminLine(x, item)
	result.CountItem(operationNames[item.kind], item.BulkItem)
	if item.Status != http.StatusOK {
		s.metrics.recordFailedLine(item.kind, item.Status)
	}
	if item.Status == http.StatusTooManyRequests {
		x.writer.Header().Set("Retry-After", retryAfterSeconds)
		x.reportRefusal()
	}
}

func isBlank(text []byte) bool { return len(bytes.TrimLeft(text, jsonWhitespace)) == 0 }

// countLines leaves out blank lines.
func countLines(body []byte) (lineCount int) {
	for line := range bytes.Lines(body) {
		if !isBlank(line) {
			lineCount++
		}
	}
	return lineCount
}

// parseItems parses and compresses blocks of lines in parallel, and numbers them from precedingCount+1. It fails only with Overloaded.
func (s *server) parseItems(ctx context.Context, x *exchange, body []byte, precedingCount int) ([]bulkItem, error) {
	var workers sync.WaitGroup
	defer workers.Wait()
	itemsByBlock := make([][]bulkItem, len(body)/parseBlockBytes+1)
	for index, rest, lineCount := 0, body, precedingCount; len(rest) > 0; index++ {
		_, following, _ := bytes.Cut(rest[min(parseBlockBytes, len(rest)):], newline)
		block, precedingCount := rest[:len(rest)-len(following)], lineCount
		rest, lineCount = following, lineCount+bytes.Count(block, newline)
		release, err := s.acquireParser(ctx, x, len(body))
		if err != nil {
			return nil, err
		}
		workers.Go(func() {
			defer release()
			itemsByBlock[index] = parseBlock(x, block, precedingCount)
		})
	}
	workers.Wait()
	return slices.Concat(itemsByBlock...), nil
}

// parseBlock numbers the lines of block from precedingCount+1, blank lines included.
func parseBlock(x *exchange, block []byte, precedingCount int) []bulkItem {
	items, number := make([]bulkItem, 0, countLines(block)), precedingCount
	for line := range bytes.Lines(block) {
		if number++; !isBlank(line) {
			items = append(items, bulkItem{BulkItem: api.BulkItem{Line: number}})
			items[len(items)-1].parseText(x, line)
		}
	}
	return items
}

func (i *bulkItem) parseText(x *exchange, text []byte) {
	if line, found := x.revokingLines[i.Line]; found {
		text, i.isRevokingPut = line, true
	} else if x.refusal != nil && bytes.Equal(text, refusedLine) {
		i.setOutcome(api.WriteResult{}, x.refusal)
		return
	}
	operation, err := parseLine(text)
	if err == nil {
		i.adminLine, err = describeAdminLine(operation), x.authorizeLine(operation)
	}
	if err != nil {
		i.setOutcome(api.WriteResult{}, err)
	} else {
		i.operation, i.kind, i.key = operation, operation.Kind, keyspace.GetOperationKey(operation)
	}
}
