package router

import (
	"context"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
)

// A bulk request starts no record after its timeout. It awaits the running ones, whose outcomes would otherwise be unknown.
const (
	minBulkTimeout    = 30 * time.Second
	bulkTimeoutPerMiB = 2 * time.Second
)

type bulkDeadlineKey struct{}

func withBulkDeadline(ctx context.Context, startTime time.Time, bodyBytes int) context.Context {
	return context.WithValue(ctx, bulkDeadlineKey{}, startTime.Add(minBulkTimeout+bulkTimeoutPerMiB*time.Duration(bodyBytes)>>20))
}

func checkBulkDeadline(ctx context.Context) error {
	if deadline, found := ctx.Value(bulkDeadlineKey{}).(time.Time); found && time.Now().After(deadline) {
		return apierror.New(apierror.Overloaded, "the line was not written within the request's timeout of %s plus %s for each MiB", minBulkTimeout, bulkTimeoutPerMiB)
	}
	return nil
}
