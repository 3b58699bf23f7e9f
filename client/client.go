// Package client is the Go client of the genswitch HTTP API.
//
// A Client spreads requests over its routers, and skips those that are slower or busier than the others.
// It hedges a search that is unusually slow: it sends it to a second router too, and uses the first answer.
//
// Every request of the API is safe to repeat, so by
// default it retries on the next router after a connection failure, a 429 or a 503. It also leaves a router
// that is paused or cut off, after about 3 s, and avoids it until it is ready again.
// A repeated CreateToken can leave a further token, whose secret nobody received.
package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/balance"
)

const (
	defaultMaxAttempts = 8
	initialBackoff     = 20 * time.Millisecond
	maxBackoff         = 2 * time.Second
	// defaultAttemptTimeout exceeds the 30 s within which a router answers a rollback.
	defaultAttemptTimeout = 60 * time.Second
	// attemptTimeoutPerMiB is what a router allows for receiving a bulk body, and for writing it.
	attemptTimeoutPerMiB = 4 * time.Second
)

// Client calls one cluster. It is safe for concurrent use.
type Client struct {
	routers     routerList
	settings    httpSettings
	maxAttempts int
	// isHedging is not nil after New.
	isHedging *bool
	turnCount atomic.Uint64
	// budget bounds the hedges of searches, and their retries after a 429.
	budget        balance.Budget
	searchClasses balance.QueryClasses
	// writeClass is that of single puts, deletes and permission changes.
	writeClass balance.Class
}

// Option configures a Client.
type Option func(*Client)

// WithHTTPClient replaces the default HTTP client.
func WithHTTPClient(httpClient *http.Client) Option {
	return func(c *Client) { c.settings.httpClient = httpClient }
}

// WithMaxAttempts limits the attempts of one call. The default is 8.
func WithMaxAttempts(count int) Option { return func(c *Client) { c.maxAttempts = max(count, 1) } }

// WithoutRetries gives every request one attempt. A change of a generation, the route or a drain still reads the route first.
func WithoutRetries() Option { return WithMaxAttempts(1) }

// WithHedging turns the hedging of searches on or off. By default it is on, unless a call has only one attempt.
// It needs two URLs, so list the URL of a load balancer twice.
func WithHedging(isEnabled bool) Option { return func(c *Client) { c.isHedging = &isEnabled } }

// WithAttemptTimeout limits the duration of one HTTP request. The default is 60 s plus 4 s for each MiB of its body, and restarts
// with each 64 KiB that a call other than a search transfers. CutOver, VerifyGeneration and SplitOrg wait for up to 2 h while their router is ready. The context of a call limits all its attempts together.
func WithAttemptTimeout(timeout time.Duration) Option {
	return func(c *Client) { c.settings.attemptTimeout = timeout }
}

// New returns a client of the routers at urls, such as "http://127.0.0.1:7700". It opens no
// connection. It ignores the whitespace and the byte order mark that a file can leave around token.
func New(urls []string, token string, options ...Option) *Client {
	c := &Client{settings: httpSettings{authorization: "Bearer " + strings.Trim(token, "\ufeff \t\r\n")}, maxAttempts: defaultMaxAttempts}
	for _, routerURL := range urls {
		c.routers = append(c.routers, &router{url: strings.TrimRight(routerURL, "/"), settings: &c.settings, probeSemaphore: make(chan struct{}, 1)})
	}
	for _, option := range options {
		option(c)
	}
	c.isHedging = cmp.Or(c.isHedging, new(c.maxAttempts > 1))
	if c.settings.httpClient == nil {
		c.settings.httpClient = &http.Client{Transport: &http.Transport{
			Proxy:                 http.ProxyFromEnvironment,
			DialContext:           routerDialer{net.DefaultResolver}.dialAddress,
			MaxIdleConnsPerHost:   1024,
			IdleConnTimeout:       time.Minute,
			TLSHandshakeTimeout:   10 * time.Second,
			ExpectContinueTimeout: 10 * time.Second,
			DisableCompression:    true,
			// A usual put then leaves in one write. With the default of 4 KiB it takes two, and an acknowledgement.
			WriteBufferSize: 16 << 10,
		}}
	}
	c.settings.httpClient = restrictRedirects(c.settings.httpClient)
	return c
}

// Close closes idle connections. The client remains usable.
func (c *Client) Close() { c.settings.httpClient.CloseIdleConnections() }

// request is one HTTP request without its router.
type request struct {
	method      string
	path        string
	contentType string
	body        []byte
	command     command
	// class is nil if the request's latency says nothing about its router.
	class    *balance.Class
	isSearch bool
	// isRepeated marks a hedge or a retry.
	isRepeated bool
	// awaitsGate marks a request whose duration grows with the data.
	awaitsGate bool
	// readHeader, if set, receives the header of a successful response.
	readHeader func(http.Header)
}

// isReadOnly reports whether the request changes nothing, so that the outcome of an earlier attempt is irrelevant.
func (r request) isReadOnly() bool {
	return r.method == http.MethodGet ||
		r.method == http.MethodPost && slices.Contains([]string{"search", "similar", "explain", "analyze", "compare", "estimate", "verify", "user-tokens"}, path.Base(r.path))
}

// rawBody is an output that receives the response without decoding.
type rawBody []byte

// callJSON sends input, unless it is nil, as JSON and decodes the response into a new Output.
func callJSON[Output any](ctx context.Context, c *Client, method, path string, input any) (*Output, error) {
	return sendJSON[Output](ctx, c, request{method: method, path: path}, input)
}

func sendJSON[Output any](ctx context.Context, c *Client, outgoing request, input any) (*Output, error) {
	if input != nil {
		body, err := encodeLine(input)
		if err != nil {
			return nil, err
		}
		outgoing.contentType, outgoing.body = "application/json", body
	}
	output := new(Output)
	if err := c.sendWithRetries(ctx, outgoing, output); err != nil {
		return nil, err
	}
	return output, nil
}

// sendWithRetries never returns a refusal of a request that an earlier attempt may have applied.
func (c *Client) sendWithRetries(ctx context.Context, outgoing request, output any) error {
	if len(c.routers) == 0 {
		return errors.New("client has no router URL")
	}
	if (outgoing.method == http.MethodPut || outgoing.method == http.MethodDelete) && strings.HasPrefix(outgoing.path, "/v1/orgs/") {
		outgoing.class = &c.writeClass
	} else if outgoing.isSearch {
		c.budget.RecordRequests(1)
	}
	index := c.selectRouter(-1)
	var unknownOutcome error
	var aclResult string
	for attempt := 0; ; attempt++ {
		isLast := attempt+1 >= c.maxAttempts
		var err error
		if index, err = c.sendAttempt(ctx, index, isLast, outgoing, output); err == nil {
			if response, isBulk := output.(*BulkResponse); isBulk && unknownOutcome != nil {
				markRefusalsUnknown(response.Items, unknownOutcome)
			}
			return nil
		}
		if IsOutcomeUnknown(err) && !outgoing.isReadOnly() && !isDialError(err) {
			unknownOutcome = err
		}
		if response := getError(err); response != nil {
			// A retry repeats the stored lists, and so has no result for them.
			aclResult = cmp.Or(aclResult, response.ACLResult)
			response.ACLResult = aclResult
		}
		var retryAfter time.Duration
		if response := getError(err); response != nil && isRetryableRefusal(response.Status) {
			retryAfter, isLast = response.RetryAfter, isLast || outgoing.isSearch && !c.budget.AllowRetry()
		}
		if !IsTransient(err) || isLast || !waitBeforeRetry(ctx, attempt, retryAfter) {
			return combineAttemptErrors(unknownOutcome, err)
		}
		outgoing.isRepeated = true
		if unready, isAbandoned := errors.AsType[*unreadyError](err); isAbandoned {
			index = unready.readyIndex
		} else {
			index = c.selectRouter(index)
		}
	}
}

// waitBeforeRetry sleeps for retryAfter plus a jittered backoff. It returns false if ctx ends first.
func waitBeforeRetry(ctx context.Context, attempt int, retryAfter time.Duration) bool {
	backoff := min(initialBackoff<<min(attempt, 16), maxBackoff)
	select {
	case <-ctx.Done():
		return false
	case <-time.After(retryAfter + backoff/2 + rand.N(backoff/2)):
		return true
	}
}

// escapeSegment percent-encodes an identifier. The dots of "." and ".." are encoded too, since
// intermediaries remove such path segments.
func escapeSegment(identifier string) string {
	if identifier == "." || identifier == ".." {
		return strings.Repeat("%2E", len(identifier))
	}
	return url.PathEscape(identifier)
}
