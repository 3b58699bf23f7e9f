package client

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAttemptOutlastsTheRoutersTimeoutsForALargeBody(t *testing.T) {
	const bodyMiB = 64
	startTime := time.Now()
	ctx, cancel := (&router{settings: &httpSettings{}}).limitAttempt(t.Context(), request{method: http.MethodPost, body: make([]byte, bodyMiB<<20)})
	defer cancel()
	deadline, _ := ctx.Deadline()
	uploadTimeout, writeTimeout := (10+2*bodyMiB)*time.Second, (45+2*bodyMiB)*time.Second
	require.Greater(t, deadline.Sub(startTime), uploadTimeout+writeTimeout)
}
