package opensearch

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

const (
	// maxResponseBytes exceeds OpenSearch's default limit on a document, 100 MB.
	maxResponseBytes = 128 << 20
	retryDelay       = 500 * time.Millisecond
	retryTimeout     = time.Minute
)

var errResponseTooLarge = fmt.Errorf("the response exceeds %d bytes", maxResponseBytes)

// callWithRetries sends input, unless it is nil, to an endpoint of the index, and decodes the response into output.
func (x *Index) callWithRetries(ctx context.Context, endpoint string, parameters url.Values, input map[string]any, output any) error {
	ctx, cancel := context.WithTimeout(ctx, retryTimeout)
	defer cancel()
	target := x.URL.JoinPath(url.PathEscape(x.Name), endpoint)
	target.RawQuery = parameters.Encode()
	var finalErr error
	timeoutErr := ctxtime.RetryUntilSuccess(ctx, retryDelay, func() error {
		switch status, body, err := sendRequest(ctx, target, input); {
		case err != nil:
			return err
		case status == http.StatusTooManyRequests || status >= http.StatusInternalServerError:
			return fmt.Errorf("status %d: %.300q", status, body)
		case status != http.StatusOK:
			finalErr = fmt.Errorf("status %d: %.300q", status, body)
		case len(body) > maxResponseBytes:
			finalErr = errResponseTooLarge
		default:
			finalErr = json.Unmarshal(body, output, lenientStrings)
		}
		return nil
	})
	if err := cmp.Or(timeoutErr, finalErr); err != nil {
		return fmt.Errorf("read %s of index %q at %s: %w", endpoint, x.Name, x.URL.Redacted(), err)
	}
	return nil
}

func sendRequest(ctx context.Context, target *url.URL, input map[string]any) (status int, body []byte, err error) {
	method := http.MethodGet
	if input != nil {
		method = http.MethodPost
		if body, err = json.Marshal(input); err != nil {
			return 0, nil, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, target.String(), bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer func() { _ = response.Body.Close() }()
	body, err = io.ReadAll(io.LimitReader(response.Body, maxResponseBytes+1))
	return response.StatusCode, body, err
}
