package router

import (
	"bytes"
	"context"
	"net/http"
	"sync"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	// maxBulkLines exceeds the number of valid lines that fit in maxBulkBodyBytes.
	maxBulkLines = 1_500_000
	// parseBlockBytes is the amount of lines that one goroutine parses.
	parseBlockBytes = 128 << 10
)

var byteOrderMark = []byte("\uFEFF")

// bulkItem is one non-blank line and its outcome.
type bulkItem struct {
	api.BulkItem

	text []byte
	// operation is nil if the line is invalid or has been written. kind outlives it.
	operation *pb.Operation
	kind      pb.OperationKind
	// isMisrouted means that the last attempt met a split, and mayBeApplied that the outcome of one is unknown.
	isMisrouted, mayBeApplied bool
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
	Items []bulkItem `json:"items"`
}

func (s *server) handleBulk(ctx context.Context, x *exchange) (response, error) {
	lineCount := 0
	forEachLine(x.body, func(int, []byte) { lineCount++ })
	if lineCount > maxBulkLines {
		return response{}, newInvalidError("request body has %d lines, the limit is %d", lineCount, maxBulkLines)
	}
	if err := reserveLineBytes(x, lineCount); err != nil {
		return response{}, err
	}
	current, err := s.waitForMap(ctx)
	if err != nil {
		return response{}, err
	}
	items := make([]bulkItem, 0, lineCount)
	forEachLine(x.body, func(number int, text []byte) {
		items = append(items, bulkItem{BulkItem: api.BulkItem{Line: number}, text: text})
	})
	bodyBytes := len(x.body)
	x.body = nil
	if err := s.parseItems(ctx, x, items, bodyBytes); err != nil {
		return response{}, err
	}
	s.logAdminLines(x, items)
	s.admitPuts(ctx, x, items, bodyBytes)
	s.writeItems(ctx, current, items)
	result := &bulkResponseJSON{Items: items}
	for i := range items {
		result.CountItem(operationNames[items[i].kind], items[i].BulkItem)
		if items[i].Status != http.StatusOK {
			s.metrics.recordFailedLine(items[i].kind, items[i].Status)
		}
		if items[i].Status == http.StatusTooManyRequests {
			x.writer.Header().Set("Retry-After", retryAfterSeconds)
			x.reportRefusal()
		}
	}
	return response{body: result, isStreamed: true}, nil
}

// forEachLine visits the non-blank lines. Numbers count from 1, blank lines included.
func forEachLine(body []byte, visit func(number int, text []byte)) {
	number := 0
	for line := range bytes.Lines(bytes.TrimPrefix(body, byteOrderMark)) {
		if number++; len(bytes.TrimLeft(line, jsonWhitespace)) > 0 {
			visit(number, line)
		}
	}
}

// parseItems parses and compresses blocks of lines in parallel. It fails only with Overloaded.
func (s *server) parseItems(ctx context.Context, x *exchange, items []bulkItem, bodyBytes int) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	for len(items) > 0 {
		count := 0
		for byteCount := 0; count < len(items) && byteCount < parseBlockBytes; count++ {
			byteCount += len(items[count].text)
		}
		block := items[:count]
		items = items[count:]
		release, err := s.acquireParser(ctx, x, bodyBytes)
		if err != nil {
			return err
		}
		workers.Go(func() {
			defer release()
			for i := range block {
				item := &block[i]
				operation, err := parseLine(item.text)
				if err == nil {
					err = x.authorizeLine(operation)
				}
				if err != nil {
					item.setOutcome(api.WriteResult{}, err)
				} else {
					item.operation, item.kind = operation, operation.Kind
				}
				item.text = nil
			}
		})
	}
	return nil
}
