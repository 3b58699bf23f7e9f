package opensearch

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"

	"github.com/genswitch/genswitch/client"
)

// object is a JSON object of a request.
type object = map[string]any

// restClient spreads requests over the nodes.
type restClient struct {
	urls         []string
	httpClient   *http.Client
	requestCount atomic.Uint64
}

func newRESTClient(urls []string) *restClient {
	return &restClient{urls: urls, httpClient: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 2048, DisableCompression: true}}}
}

// encodeLines returns one line of JSON for each value.
func encodeLines(values ...any) (*bytes.Buffer, error) {
	lines := new(bytes.Buffer)
	encoder := json.NewEncoder(lines)
	encoder.SetEscapeHTML(false)
	for _, value := range values {
		if err := encoder.Encode(value); err != nil {
			return nil, err
		}
	}
	return lines, nil
}

// call sends input and decodes the response into output. Either may be nil.
func (c *restClient) call(ctx context.Context, method, path string, input object, output any) error {
	if input == nil {
		return c.callWithLines(ctx, method, path, nil, output)
	}
	return c.callWithLines(ctx, method, path, []any{input}, output)
}

func (c *restClient) callWithLines(ctx context.Context, method, path string, lines []any, output any) error {
	body, err := encodeLines(lines...)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, method, c.urls[c.requestCount.Add(1)%uint64(len(c.urls))]+path, body)
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := c.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	content, err := io.ReadAll(response.Body)
	switch {
	case err != nil:
		return err
	case response.StatusCode >= http.StatusMultipleChoices:
		return convertFailure(response.StatusCode, method+" "+path, content)
	case output != nil:
		return json.Unmarshal(content, output)
	}
	return nil
}

// convertFailure returns the error of genswitch's API that corresponds to a status of OpenSearch.
func convertFailure(status int, subject string, content []byte) *client.Error {
	detail := fmt.Sprintf("%s: status %d: %.600s", subject, status, content)
	switch {
	case status == http.StatusTooManyRequests:
		return &client.Error{Status: status, Code: client.CodeOverloaded, Detail: detail}
	case status < http.StatusInternalServerError:
		return &client.Error{Status: http.StatusBadRequest, Code: client.CodeInvalidRequest, Detail: detail}
	default:
		return &client.Error{Status: http.StatusServiceUnavailable, Code: client.CodeUnavailable, Detail: detail}
	}
}
