package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"github.com/genswitch/genswitch/api"
)

// The bodies of the requests for a cut. Package api documents them.
type (
	AdvanceCutRequest = api.AdvanceCutRequest
	BeginCutRequest   = api.BeginCutRequest
	Cut               = api.Cut
	CutPage           = api.CutPage
	CutSection        = api.CutSection
)

// BeginCut starts a backup of org, or of the cluster if that is "". The further calls for the cut need the same org.
func (c *Client) BeginCut(ctx context.Context, org string, body BeginCutRequest) (*Cut, error) {
	return callJSON[Cut](ctx, c, http.MethodPost, formatCutPath("", org, url.Values{}), body)
}

// ReadCutPage returns the next lines of cursor.
func (c *Client) ReadCutPage(ctx context.Context, org, cursor string) (*CutPage, error) {
	return callJSON[CutPage](ctx, c, http.MethodGet, formatCutPath("/lines", org, url.Values{"cursor": {cursor}}), nil)
}

// ReadCutPageJSON returns the JSON of a CutPage without decoding it.
func (c *Client) ReadCutPageJSON(ctx context.Context, org, cursor string) ([]byte, error) {
	return c.ReadLimitedCutPageJSON(ctx, org, cursor, api.MaxCutPageBytes)
}

// ReadLimitedCutPageJSON is ReadCutPageJSON for a page that ends with the line that exceeds maxBytes. A router of an earlier release
// refuses less than api.MaxCutPageBytes with 400.
func (c *Client) ReadLimitedCutPageJSON(ctx context.Context, org, cursor string, maxBytes int64) ([]byte, error) {
	parameters := url.Values{"cursor": {cursor}}
	if maxBytes < api.MaxCutPageBytes {
		parameters.Set("max_bytes", strconv.FormatInt(maxBytes, 10))
	}
	var body rawBody
	err := c.sendWithRetries(ctx, request{method: http.MethodGet, path: formatCutPath("/lines", org, parameters)}, &body)
	return body, err
}

// AdvanceCut moves the end of a section to the present, and returns its new cursors.
func (c *Client) AdvanceCut(ctx context.Context, org string, body AdvanceCutRequest) (*CutSection, error) {
	return callJSON[CutSection](ctx, c, http.MethodPost, formatCutPath("/advance", org, url.Values{}), body)
}

// SealCut ends a section that has been read to the end of a final advance.
func (c *Client) SealCut(ctx context.Context, org string, section CutSection) error {
	_, err := callJSON[rawBody](ctx, c, http.MethodPost, formatCutPath("/seal", org, url.Values{}), section)
	return err
}

func formatCutPath(suffix, org string, parameters url.Values) string {
	if org != "" {
		parameters.Set("org", org)
	}
	return (&url.URL{Path: "/v1/cuts" + suffix, RawQuery: parameters.Encode()}).String()
}
