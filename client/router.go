package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/balance"
	"github.com/genswitch/genswitch/internal/progress"
)

const (
	// probeInterval is the wait for a response before its router is probed, and the lifetime of a probe's result.
	probeInterval = time.Second
	probeTimeout  = 2 * time.Second
	// gateProbeInterval separates the probes that extend the timeout of a request that awaits a gate.
	gateProbeInterval = 10 * time.Second
	// maxGateDuration ends a request whose response is lost although its router stays ready.
	maxGateDuration = 2 * time.Hour
)

// httpSettings apply to each request of a Client.
type httpSettings struct {
	authorization  string
	httpClient     *http.Client
	attemptTimeout time.Duration // 0 selects the default.
}

// router is one URL of a Client.
type router struct {
	url      string
	settings *httpSettings
	load     balance.Server
	// isUnready is the result of the last probe, or true after a failed connection.
	isUnready atomic.Bool
	// probeSemaphore has the capacity 1. It is held during a probe, and protects probeTime.
	probeSemaphore chan struct{}
	probeTime      time.Time
}

// startProbe runs probeIfDue in the background, unless r is being probed.
func (r *router) startProbe() {
	select {
	case r.probeSemaphore <- struct{}{}:
		go func() {
			defer func() { <-r.probeSemaphore }()
			r.probeIfDue()
		}()
	default:
	}
}

// probeIfDue requires r.probeSemaphore.
func (r *router) probeIfDue() {
	if time.Since(r.probeTime) < probeInterval {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	r.isUnready.Store(IsOutcomeUnknown(r.sendRequest(ctx, request{method: http.MethodGet, path: "/readyz"}, nil)))
	r.probeTime = time.Now()
}

// measureRoundTrip sends the probe that balance.DelayEstimator has admitted. Unlike /readyz, its path waits for no node.
func (r *router) measureRoundTrip() {
	defer r.load.EndProbe()
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	_ = r.sendRequest(ctx, request{method: http.MethodGet, path: "/healthz"}, nil) // Only the duration counts.
}

func (r *router) checkReadiness() bool {
	r.probeSemaphore <- struct{}{}
	defer func() { <-r.probeSemaphore }()
	r.probeIfDue()
	return !r.isUnready.Load()
}

// limitAttempt returns the context of one HTTP request. Abandoning a request cancels its gate, so the default
// timeout of such a request restarts whenever r passes a probe.
func (r *router) limitAttempt(ctx context.Context, outgoing request) (context.Context, context.CancelFunc) {
	switch {
	case outgoing.isSearch || r.settings.attemptTimeout != 0:
		return context.WithTimeout(ctx, cmp.Or(r.settings.attemptTimeout, defaultAttemptTimeout))
	case !outgoing.awaitsGate:
		timeout := defaultAttemptTimeout + attemptTimeoutPerMiB*time.Duration(len(outgoing.body)>>20)
		return progress.WithTimeout(ctx, timeout, timeout)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(defaultAttemptTimeout, func() { cancel(context.DeadlineExceeded) })
	go func() {
		defer timer.Stop()
		defer cancel(context.DeadlineExceeded)
		for range maxGateDuration / gateProbeInterval {
			select {
			case <-ctx.Done():
				return
			case <-time.After(gateProbeInterval):
				if r.checkReadiness() {
					timer.Reset(defaultAttemptTimeout)
				}
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

func (r *router) sendRequest(ctx context.Context, outgoing request, output any) error {
	ctx, cancel := r.limitAttempt(ctx, outgoing)
	defer cancel()
	httpRequest, err := http.NewRequestWithContext(ctx, outgoing.method, r.url+outgoing.path, bytes.NewReader(outgoing.body))
	if err != nil {
		return err
	}
	if len(outgoing.body) > progress.ReportBytes {
		httpRequest.GetBody = func() (io.ReadCloser, error) {
			return io.NopCloser(progress.NewReader(ctx, bytes.NewReader(outgoing.body))), nil
		}
		httpRequest.Body, _ = httpRequest.GetBody()
	}
	httpRequest.Header.Set("Authorization", r.settings.authorization)
	// A router tells earlier releases of this package by the default value.
	httpRequest.Header.Set("User-Agent", "genswitch-go-client")
	if outgoing.contentType == bulkContentType {
		httpRequest.Header.Set(api.WithholdingHeader, "true")
	}
	if outgoing.contentType != "" {
		httpRequest.Header.Set("Content-Type", outgoing.contentType)
	}
	if outgoing.isSearch && outgoing.isRepeated {
		httpRequest.Header.Set(api.RepeatedHeader, "true")
	}
	setRequestID(ctx, httpRequest.Header)
	outgoing.command.setHeaders(httpRequest.Header)
	if outgoing.command.requestID != "" && len(outgoing.body) > 0 {
		// The body stays here until the router reads it, so a paused router cannot apply a call that was given up.
		httpRequest.Header.Set("Expect", "100-continue")
	}
	startTime := time.Now()
	response, err := r.settings.httpClient.Do(httpRequest)
	if err != nil {
		return detachCause(ctx, err)
	}
	defer func() { _ = response.Body.Close() }()
	if routerTime, isKnown := api.ParseServerTiming(response.Header.Get(api.ServerTimingHeader)); isKnown && outgoing.class != nil {
		r.load.RecordDelay(max(time.Since(startTime)-routerTime, 0))
	}
	var body bytes.Buffer
	body.Grow(int(min(max(response.ContentLength, 0), 1<<20)) + bytes.MinRead)
	if _, err := body.ReadFrom(progress.NewReader(ctx, response.Body)); err != nil {
		return &url.Error{Op: "read response of " + outgoing.method, URL: outgoing.path, Err: detachCause(ctx, err)}
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		return decodeError(response, body.Bytes())
	}
	if outgoing.readHeader != nil {
		outgoing.readHeader(response.Header)
	}
	return decodeBody(outgoing, body.Bytes(), output)
}

func decodeBody(outgoing request, body []byte, output any) error {
	if output == nil {
		return nil
	}
	if raw, isRaw := output.(*rawBody); isRaw {
		*raw = body
		return nil
	}
	if err := json.Unmarshal(body, output); err != nil {
		return &url.Error{Op: "decode response of " + outgoing.method, URL: outgoing.path, Err: err}
	}
	return nil
}

// detachCause keeps a transport error from passing for a response. net/http wraps the cause of a
// canceled ctx, and that can be another request's Error, as in an errgroup.
func detachCause(ctx context.Context, err error) error {
	if getError(err) == nil {
		return err
	}
	return fmt.Errorf("%w: %s", ctx.Err(), err.Error())
}
