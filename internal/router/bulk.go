package router

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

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

var byteOrderMark, newline = []byte("\uFEFF"), []byte("\n")

// bulkItem is one non-blank line and its outcome.
type bulkItem struct {
	api.BulkItem

	// invalidLines, if set, makes the item stand for consecutive invalid or blank lines. They are parsed again while the
	// response is written, since their errors can take hundreds of times their memory.
	invalidLines []byte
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
	Items bulkItemList `json:"items"`
}

type bulkItemList []bulkItem

// MarshalJSONTo writes an element for each line.
func (l bulkItemList) MarshalJSONTo(encoder *jsontext.Encoder) error {
	err := encoder.WriteToken(jsontext.BeginArray)
	for i := 0; err == nil && i < len(l); i++ {
		err = l[i].encodeLines(encoder)
	}
	if err != nil {
		return err
	}
	return encoder.WriteToken(jsontext.EndArray)
}

func (i *bulkItem) encodeLines(encoder *jsontext.Encoder) error {
	if i.invalidLines == nil {
		return json.MarshalEncode(encoder, &i.BulkItem)
	}
	line := *i
	for text := range bytes.Lines(i.invalidLines) {
		if !isBlank(text) {
			_, err := parseLine(text)
			line.setOutcome(api.WriteResult{}, err)
			if err := json.MarshalEncode(encoder, &line.BulkItem); err != nil {
				return err
			}
		}
		line.Line++
	}
	return nil
}

func (s *server) handleBulk(ctx context.Context, x *exchange) (response, error) {
	body := bytes.TrimPrefix(x.body, byteOrderMark)
	lineCount := countLines(body)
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
	bodyBytes := len(x.body)
	x.body = nil
	items, err := s.parseItems(ctx, x, body)
	if err != nil {
		return response{}, err
	}
	s.logAdminLines(x, items)
	s.admitPuts(ctx, x, items, bodyBytes)
	s.writeItems(ctx, current, items)
	result := &bulkResponseJSON{Items: items}
	for i := range items {
		result.CountItem(operationNames[items[i].kind], items[i].BulkItem)
		if items[i].Status != http.StatusOK && items[i].invalidLines == nil {
			s.metrics.recordFailedLine(items[i].kind, items[i].Status)
		}
		if items[i].Status == http.StatusTooManyRequests {
			x.writer.Header().Set("Retry-After", retryAfterSeconds)
			x.reportRefusal()
		}
	}
	return response{body: result, isStreamed: true}, nil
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

// parseItems parses and compresses blocks of lines in parallel. It fails only with Overloaded.
func (s *server) parseItems(ctx context.Context, x *exchange, body []byte) ([]bulkItem, error) {
	var workers sync.WaitGroup
	defer workers.Wait()
	itemsByBlock := make([][]bulkItem, len(body)/parseBlockBytes+1)
	for index, rest, lineCount := 0, body, 0; len(rest) > 0; index++ {
		_, following, _ := bytes.Cut(rest[min(parseBlockBytes, len(rest)):], newline)
		block, precedingCount := rest[:len(rest)-len(following)], lineCount
		rest, lineCount = following, lineCount+bytes.Count(block, newline)
		release, err := s.acquireParser(ctx, x, len(body))
		if err != nil {
			return nil, err
		}
		workers.Go(func() {
			defer release()
			itemsByBlock[index] = s.parseBlock(x, block, precedingCount)
		})
	}
	workers.Wait()
	return slices.Concat(itemsByBlock...), nil
}

// parseBlock numbers the lines of block from precedingCount+1, blank lines included.
func (s *server) parseBlock(x *exchange, block []byte, precedingCount int) (items []bulkItem) {
	number := precedingCount
	for line := range bytes.Lines(block) {
		number++
		item := bulkItem{BulkItem: api.BulkItem{Line: number}}
		if !isBlank(line) {
			item.parseText(x, line)
		}
		isInvalid := item.Status == http.StatusBadRequest
		if isInvalid {
			s.metrics.recordFailedLine(item.kind, item.Status)
		}
		switch last := len(items) - 1; {
		case (isInvalid || isBlank(line)) && last >= 0 && items[last].invalidLines != nil:
			items[last].invalidLines = append(items[last].invalidLines, line...)
		case isInvalid:
			item.invalidLines = bytes.Clone(line)
			items = append(items, item)
		case !isBlank(line):
			items = append(items, item)
		}
	}
	return items
}

func (i *bulkItem) parseText(x *exchange, text []byte) {
	operation, err := parseLine(text)
	if err == nil {
		err = x.authorizeLine(operation)
	}
	if err != nil {
		i.setOutcome(api.WriteResult{}, err)
	} else {
		i.operation, i.kind = operation, operation.Kind
	}
}
