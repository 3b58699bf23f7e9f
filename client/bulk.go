package client

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
)

// The values of Operation.Op.
const (
	OpPut          = "put"
	OpDelete       = "delete"
	OpSetACL       = "set_acl"
	OpAddMember    = "add_member"
	OpRemoveMember = "remove_member"

	// The feed uses these to reproduce EraseOrg and RepairRegister.
	OpEraseOrg     = "erase_org"
	OpResetContent = "reset_content"
	OpResetACL     = "reset_acl"
	OpResetMember  = "reset_member"
)

// Operation is one line of a bulk request, or one change of the feed.
type Operation struct {
	Op      string `json:"op"`
	Org     string `json:"org"`
	Version int64  `json:"version"`
	// ID is for OpPut, OpDelete and OpSetACL.
	ID string `json:"id,omitempty"`
	// Title, Body, Attributes and ACL are for OpPut.
	Title      string     `json:"title,omitempty"`
	Body       string     `json:"body,omitempty"`
	Attributes Attributes `json:"attributes,omitempty"`
	ACL        *ACL       `json:"acl,omitempty"`
	// Allow and Deny are for OpSetACL.
	Allow []string `json:"allow,omitempty"`
	Deny  []string `json:"deny,omitempty"`
	// Group and Principal are for OpAddMember and OpRemoveMember.
	Group     string `json:"group,omitempty"`
	Principal string `json:"principal,omitempty"`
	// Position is set by the feed and ignored by bulk requests.
	Position string `json:"position,omitempty"`
}

// BulkItem is the outcome of one line: a WriteResult if Status is 200, else Code and Detail.
type BulkItem struct {
	// Line counts from 1.
	Line   int `json:"line"`
	Status int `json:"status"`
	WriteResult
	Code   string `json:"code,omitempty"`
	Detail string `json:"detail,omitempty"`
}

// GetError returns the item's failure as an *Error, or nil.
func (i BulkItem) GetError() error {
	if i.Status == http.StatusOK {
		return nil
	}
	return &Error{Status: i.Status, Code: i.Code, Detail: i.Detail}
}

// BulkResponse has one item for each non-blank line, in order.
type BulkResponse struct {
	Errors bool       `json:"errors"`
	Items  []BulkItem `json:"items"`
}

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
	for _, item := range result.Items {
		result.Errors = result.Errors || item.Status != http.StatusOK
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

// ChangesResponse is a page of the change feed, in position order. It can be empty although
// CaughtUp is false.
type ChangesResponse struct {
	Changes []Operation `json:"changes"`
	Next    string      `json:"next"`
	// CaughtUp means that no write acknowledged before the request is after Next.
	CaughtUp bool `json:"caught_up"`
	// Latest is the end of the feed during the request.
	Latest string `json:"latest"`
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
