package router

import (
	"bufio"
	"bytes"
	"context"
	"net/http"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/internal/apierror"
	"github.com/genswitch/genswitch/internal/pb"
)

const (
	// maxBulkLines exceeds the number of valid lines that fit in maxBulkBodyBytes.
	maxBulkLines = 1_500_000
	// lineOverheadBytes estimates the memory of a line besides its text.
	lineOverheadBytes = 512
	// parseBlockBytes is the amount of lines that one goroutine parses.
	parseBlockBytes = 128 << 10
	peekBytes       = 1 << 10
)

var byteOrderMark = []byte("\uFEFF")

// bulkItem is one non-blank line and its outcome.
type bulkItem struct {
	Line   int `json:"line"`
	Status int `json:"status"`
	writeResultJSON
	Code   string `json:"code,omitzero"`
	Detail string `json:"detail,omitzero"`

	text []byte
	// operation is nil if the line is invalid.
	operation *pb.Operation
	// isMisrouted means that the last attempt met a split, and wasMisrouted that an earlier one did.
	isMisrouted, wasMisrouted bool
}

func (i *bulkItem) setOutcome(result writeResultJSON, err error) {
	i.Status, i.writeResultJSON, i.Code, i.Detail = http.StatusOK, result, "", ""
	if i.isMisrouted = apierror.HasCode(err, apierror.WrongRange); i.wasMisrouted {
		err = convertRefusalAfterSplit(err)
	}
	if err != nil {
		status, public := classifyError(err)
		i.Status, i.Code, i.Detail = status, string(public.Code), public.Detail
	}
}

type bulkResponseJSON struct {
	Errors bool       `json:"errors"`
	Items  []bulkItem `json:"items"`
}

func (s *server) handleBulk(ctx context.Context, x *exchange) (response, error) {
	lineCount := 0
	forEachLine(x.body, func(int, []byte) { lineCount++ })
	if lineCount > maxBulkLines {
		return response{}, newInvalidError("request body has %d lines, the limit is %d", lineCount, maxBulkLines)
	}
	if err := x.ticket.reserveBytes(int64(lineCount) * lineOverheadBytes); err != nil {
		return response{}, err
	}
	current, err := s.waitForMap(ctx)
	if err != nil {
		return response{}, err
	}
	items := make([]bulkItem, 0, lineCount)
	forEachLine(x.body, func(number int, text []byte) { items = append(items, bulkItem{Line: number, text: text}) })
	x.body = nil
	if err := s.parseItems(ctx, items); err != nil {
		return response{}, err
	}
	s.writeItems(ctx, current, items)
	result := &bulkResponseJSON{Items: items}
	for i := range items {
		result.Errors = result.Errors || items[i].Status != http.StatusOK
		if items[i].Status == http.StatusTooManyRequests {
			x.writer.Header().Set("Retry-After", retryAfterSeconds)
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

// parseItems parses and compresses blocks of lines in parallel. It fails only if ctx ends.
func (s *server) parseItems(ctx context.Context, items []bulkItem) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	for len(items) > 0 {
		count := 0
		for byteCount := 0; count < len(items) && byteCount < parseBlockBytes; count++ {
			byteCount += len(items[count].text)
		}
		block := items[:count]
		items = items[count:]
		if err := s.bulkWorkers.Acquire(ctx, 1); err != nil {
			return err
		}
		workers.Go(func() {
			defer s.bulkWorkers.Release(1)
			for i := range block {
				item := &block[i]
				if operation, err := parseLine(item.text); err != nil {
					item.setOutcome(writeResultJSON{}, err)
				} else {
					item.operation = operation
				}
				item.text = nil
			}
		})
	}
	return nil
}

// peekBulkOrg returns the organization at the start of the first line, or "". Admission charges the
// request to it, since the body is not read before then.
func peekBulkOrg(x *exchange) string {
	if x.bodyReader == nil {
		return ""
	}
	buffered := bufio.NewReaderSize(x.bodyReader, peekBytes)
	x.bodyReader = buffered
	// A read error recurs in readBody, and a short prefix ends the loop below.
	prefix, _ := buffered.Peek(peekBytes)
	decoder := jsontext.NewDecoder(bytes.NewReader(bytes.TrimPrefix(prefix, byteOrderMark)))
	if token, err := decoder.ReadToken(); err != nil || token.Kind() != '{' {
		return ""
	}
	for {
		name, err := decoder.ReadToken()
		if err != nil || name.Kind() != '"' {
			return ""
		}
		isOrg := name.String() == "org"
		value, err := decoder.ReadValue()
		if err != nil || isOrg {
			return string(value)
		}
	}
}
