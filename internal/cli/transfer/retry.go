package transfer

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

const (
	// retryTimeout outlasts an election or a restart. It applies to one batch or page.
	retryTimeout      = time.Minute
	initialRetryDelay = 50 * time.Millisecond
	maxRetryDelay     = 2 * time.Second
)

func isTransient(err error) bool {
	response, isResponse := errors.AsType[*client.Error](err)
	return client.IsOutcomeUnknown(err) || isResponse && response.Status == http.StatusTooManyRequests
}

// retryTransientErrors repeats attempt for at most retryTimeout, and returns its last error.
func retryTransientErrors(ctx context.Context, attempt func() error) error {
	deadline := time.Now().Add(retryTimeout)
	for delay := initialRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		err := attempt()
		if !isTransient(err) || time.Now().After(deadline) {
			return err
		}
		if !ctxtime.TrySleep(ctx, delay/2+rand.N(delay/2)) {
			return fmt.Errorf("%w; the last attempt: %w", ctx.Err(), err)
		}
	}
}
