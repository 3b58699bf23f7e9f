package main

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

// sharedLink divides its bandwidth equally among its requests, and ends an upload at the router's timeout.
type sharedLink struct {
	bytesPerSecond, requestCount, deliveredBytes atomic.Int64
	// isUnavailable delays each response by 10 s, and gives it a failed line.
	isUnavailable bool
}

func (l *sharedLink) RoundTrip(request *http.Request) (*http.Response, error) {
	const stepsPerSecond = 10
	response := httptest.NewRecorder()
	ctx, cancel := context.WithTimeout(request.Context(), 10*time.Second+time.Duration(request.ContentLength)*2*time.Second>>20)
	defer cancel()
	l.requestCount.Add(1)
	for remainingBytes := request.ContentLength; remainingBytes > 0 && sleepUnlessCanceled(ctx, time.Second/stepsPerSecond); {
		remainingBytes -= l.bytesPerSecond.Load() / stepsPerSecond / l.requestCount.Load()
	}
	if l.requestCount.Add(-1); ctx.Err() != nil {
		response.WriteHeader(http.StatusRequestTimeout)
	} else if l.isUnavailable && sleepUnlessCanceled(request.Context(), 10*time.Second) {
		_, _ = response.WriteString(`{"items":[{"status":503}]}`)
	} else {
		l.deliveredBytes.Add(request.ContentLength)
		_, _ = response.WriteString(`{"items":[{"status":200}]}`)
	}
	return response.Result(), request.Context().Err()
}

// startBacklog sends the requests of 16 endless batches over link.
func startBacklog(t *testing.T, link *sharedLink) (sender feeder, stop func()) {
	sender = feeder{window: newSendWindow(), search: client.New([]string{"http://router"}, "token", client.WithHTTPClient(&http.Client{Transport: link}))}
	ctx, cancel := context.WithCancel(t.Context())
	var batches sync.WaitGroup
	body := make([]byte, maxRequestBytes)
	for range 16 {
		batches.Go(func() {
			for ctx.Err() == nil {
				_, _ = sender.sendRequest(ctx, body[:sender.window.getMaxRequestBytes()], true) // The link counts the successes.
			}
		})
	}
	return sender, func() {
		cancel()
		batches.Wait()
	}
}

func TestBacklogUsesMostOfASlowLink(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		link := &sharedLink{}
		_, stop := startBacklog(t, link)
		defer stop()
		for _, period := range []struct {
			bytesPerSecond int64
			duration       time.Duration
		}{{500_000, 30 * time.Second}, {20_000_000, 30 * time.Second}, {500_000, 5 * time.Minute}, {30_000, time.Hour}} {
			link.bytesPerSecond.Store(period.bytesPerSecond)
			time.Sleep(period.duration)
			require.Greater(t, link.deliveredBytes.Swap(0), period.bytesPerSecond*int64(period.duration.Seconds())*2/3, "%+v", period)
		}
	})
}

func TestBacklogForAnUnavailablePartitionEnlargesTheWindow(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		link := &sharedLink{isUnavailable: true}
		link.bytesPerSecond.Store(100_000_000)
		sender, stop := startBacklog(t, link)
		defer stop()
		time.Sleep(time.Minute)
		require.True(t, sender.window.tryAcquireBytes(maxRequestBytes))
	})
}

// slowLink reads 64 KiB of a request every 5 s.
type slowLink struct{}

func (slowLink) RoundTrip(request *http.Request) (*http.Response, error) {
	response := httptest.NewRecorder()
	for err := error(nil); request.Body != nil && err == nil && sleepUnlessCanceled(request.Context(), 5*time.Second); {
		_, err = io.CopyN(io.Discard, request.Body, 64<<10)
	}
	_, _ = response.WriteString(`{"items":[{"status":200}]}`)
	return response.Result(), request.Context().Err()
}

func TestSingleLineMayTakeMinutesToTransfer(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		sender := feeder{window: newSendWindow(), search: client.New([]string{"http://router"}, "token", client.WithHTTPClient(&http.Client{Transport: slowLink{}}))}
		items, err := sender.writeLines(t.Context(), []change{{line: make([]byte, 4<<20)}}, false)
		require.NoError(t, err)
		require.Len(t, items, 1)
	})
}

func TestFullRequestOfSeveralLinesMayTakeOverAMinuteToTransfer(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		sender := feeder{search: client.New([]string{"http://router"}, "token", client.WithHTTPClient(&http.Client{Transport: slowLink{}}))}
		startTime := time.Now()
		_, err := sender.sendRequest(t.Context(), []byte(strings.Repeat(strings.Repeat("x", maxRequestBytes/8-1)+"\n", 8)), false)
		require.NoError(t, err)
		require.Greater(t, time.Since(startTime), writeTimeout)
	})
}
