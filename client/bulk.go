package client

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
)

// WriteBulk sends operations, at most 64 MiB of JSON, and returns one item for each. Unless retries
// are off, it sends again the operations whose items have the status 429 or 503.
func (c *Client) WriteBulk(ctx context.Context, operations []Operation) (*BulkResponse, error) {
	result := &BulkResponse{Items: make([]BulkItem, len(operations))}
	pending := make([]int, len(operations))
	for i := range pending {
		pending[i] = i
	}
	for attempt := 0; len(pending) > 0; attempt++ {
		items, err := c.writeSubset(ctx, operations, pending)
		if err != nil && attempt == 0 {
			return nil, err
		} else if err != nil {
			items = make([]BulkItem, len(pending))
			for i := range items {
				items[i] = convertToItem(err)
			}
		}
		pending = mergeItems(result.Items, items, pending)
		if err != nil || len(pending) == 0 || attempt+1 >= c.maxAttempts || !waitBeforeRetry(ctx, attempt+2, 0) {
			break
		}
	}
	for i, item := range result.Items {
		result.CountItem(operations[i].Op, item)
	}
	return result, nil
}

func convertToItem(err error) BulkItem {
	if IsOutcomeUnknown(err) {
		return BulkItem{Status: http.StatusServiceUnavailable, Code: CodeUnavailable, Detail: err.Error()}
	}
	typed := getError(err)
	return BulkItem{Status: typed.Status, Code: typed.Code, Detail: typed.Detail}
}

// mergeItems stores items[i] in merged[indexes[i]] and returns the indexes to retry. A 429 does not
// replace a 503, whose outcome is unknown.
func mergeItems(merged, items []BulkItem, indexes []int) (retryIndexes []int) {
	for i, index := range indexes {
		item := items[i]
		item.Line = index + 1
		if item.Status != http.StatusTooManyRequests || merged[index].Status != http.StatusServiceUnavailable {
			merged[index] = item
		}
		if item.Status == http.StatusTooManyRequests || item.Status == http.StatusServiceUnavailable {
			retryIndexes = append(retryIndexes, index)
		}
	}
	return retryIndexes
}

func (c *Client) writeSubset(ctx context.Context, operations []Operation, indexes []int) ([]BulkItem, error) {
	var body bytes.Buffer
	encoder := newEncoder(&body)
	for _, index := range indexes {
		if err := encoder.Encode(&operations[index]); err != nil {
			return nil, fmt.Errorf("encode operation %d: %w", index, err)
		}
	}
	response, err := c.WriteBulkLines(ctx, body.Bytes())
	if err != nil {
		return nil, err
	}
	if len(response.Items) != len(indexes) {
		return nil, fmt.Errorf("bulk response has %d items, expected %d", len(response.Items), len(indexes))
	}
	return response.Items, nil
}

// WriteBulkLines sends NDJSON verbatim. It retries a failed request, but not failed items.
func (c *Client) WriteBulkLines(ctx context.Context, lines []byte) (*BulkResponse, error) {
	response := &BulkResponse{}
	outgoing := request{method: http.MethodPost, path: "/v1/bulk", contentType: "application/x-ndjson", body: lines}
	if err := c.sendWithRetries(ctx, outgoing, response); err != nil {
		return nil, err
	}
	return response, nil
}

// ChangesRequest selects a page of the change feed. Every field is optional.
type ChangesRequest struct {
	// After is the Next of the previous page.
	After string
	Limit int
	Org   string
	// Shard is "I/N" for part I, from 0, of N disjoint parts of the organizations. It excludes Org.
	Shard string
}

// ReadChanges returns a page of the change feed.
func (c *Client) ReadChanges(ctx context.Context, page ChangesRequest) (*ChangesResponse, error) {
	return callJSON[ChangesResponse](ctx, c, http.MethodGet, page.formatPath(), nil)
}

// ReadChangesJSON returns the JSON of a ChangesResponse without decoding it.
func (c *Client) ReadChangesJSON(ctx context.Context, page ChangesRequest) ([]byte, error) {
	var body rawBody
	err := c.sendWithRetries(ctx, request{method: http.MethodGet, path: page.formatPath()}, &body)
	return body, err
}

func (page ChangesRequest) formatPath() string {
	parameters := url.Values{"after": {page.After}}
	if page.Limit != 0 {
		parameters.Set("limit", strconv.Itoa(page.Limit))
	}
	if page.Org != "" {
		parameters.Set("org", page.Org)
	}
	if page.Shard != "" {
		parameters.Set("shard", page.Shard)
	}
	return "/v1/changes?" + parameters.Encode()
}
