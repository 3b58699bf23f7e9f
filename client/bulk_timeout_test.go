package client

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestAttemptOutlastsTheRoutersTimeoutsForALargeBody(t *testing.T) {
	const bodyMiB = 64
	fakeclock.RunTest(t, func(t *testing.T) {
		startTime := time.Now()
		ctx, cancel := (&router{settings: &httpSettings{}}).limitAttempt(t.Context(), request{method: http.MethodPost, body: make([]byte, bodyMiB<<20)})
		defer cancel()
		<-ctx.Done()
		uploadTimeout, writeTimeout := (10+2*bodyMiB)*time.Second, (45+2*bodyMiB)*time.Second
		require.Greater(t, time.Since(startTime), uploadTimeout+writeTimeout)
	})
}
