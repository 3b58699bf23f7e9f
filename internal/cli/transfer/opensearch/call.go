package opensearch

import (
	"bytes"
	"cmp"
	"context"
	"errors"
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
	// retryTimeout ends the repetitions of a request, but no attempt that is receiving its response.
	retryTimeout = time.Minute
	// idleTimeout ends an attempt that receives nothing.
	idleTimeout = 45 * time.Second
)

var (
	errResponseTooLarge = fmt.Errorf("the response exceeds %d bytes", maxResponseBytes)
	errIdleTimeout      = fmt.Errorf("received nothing for %s", idleTimeout)
)

type statusError struct {
	status int
	body   []byte
}

func (e *statusError) Error() string { return fmt.Sprintf("status %d: %.300q", e.status, e.body) }

// hasStatus reports whether err is a response with status, whose body has text.
func hasStatus(err error, status int, text string) bool {
	failure, isResponse := errors.AsType[*statusError](err)
	return isResponse && failure.status == status && bytes.Contains(failure.body, []byte(text))
}

// callWithRetries sends input, unless it is nil, to an endpoint of the index, and decodes the response into output.
func (x *Index) callWithRetries(ctx context.Context, method, endpoint string, parameters url.Values, input map[string]any, output any) error {
	retryContext, cancel := context.WithTimeout(ctx, retryTimeout)
	defer cancel()
	target := x.URL.JoinPath(url.PathEscape(x.Name), endpoint)
	target.RawQuery = parameters.Encode()
	var finalErr error
	timeoutErr := ctxtime.RetryUntilSuccess(retryContext, retryDelay, func() error {
		switch status, body, err := sendRequest(ctx, method, target, input); {
		case err != nil:
			return err
		case status == http.StatusTooManyRequests || status >= http.StatusInternalServerError:
			return &statusError{status, body}
		case status != http.StatusOK:
			finalErr = &statusError{status, body}
		case len(body) > maxResponseBytes:
			finalErr = errResponseTooLarge
		default:
			finalErr = json.Unmarshal(body, output, lenientStrings)
		}
		return nil
	})
	if err := cmp.Or(timeoutErr, finalErr); err != nil {
		return fmt.Errorf("call %s of index %q at %s: %w", endpoint, x.Name, x.URL.Redacted(), err)
	}
	return nil
}

// timerResettingReader restarts idleTimer before each read.
type timerResettingReader struct {
	io.Reader
	idleTimer *time.Timer
}

func (r timerResettingReader) Read(buffer []byte) (int, error) {
	r.idleTimer.Reset(idleTimeout)
	return r.Reader.Read(buffer)
}

func sendRequest(ctx context.Context, method string, target *url.URL, input map[string]any) (status int, body []byte, err error) {
	if input != nil {
		if body, err = json.Marshal(input); err != nil {
			return 0, nil, err
		}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	idleTimer := time.AfterFunc(idleTimeout, func() { cancel(errIdleTimeout) })
	defer idleTimer.Stop()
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
	body, err = io.ReadAll(timerResettingReader{io.LimitReader(response.Body, maxResponseBytes+1), idleTimer})
	return response.StatusCode, body, err
}
