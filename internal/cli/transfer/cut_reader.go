package transfer

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/genswitch/genswitch/client"
)

const (
	// A section whose end is older than maxDraftAge catches up without a snapshot first, so that nodes pin none for long.
	maxDraftAge = 10 * time.Second
	// catchUpFactor times the duration of the first pass lets a section catch up with writes at up to 80% of its read rate.
	catchUpFactor = 4
	// maxExpiryCount is how often a section may lose its snapshots before the catch-up timeout applies.
	maxExpiryCount = 10
)

// cutReader copies the sections of one cut to a backup.
type cutReader struct {
	api     *client.Client
	options ExportOptions
	limiter *concurrencyLimiter
	// pageSlots bounds the pages that are being read or wait for writeLines.
	pageSlots *semaphore.Weighted
	// outputMutex serializes the calls of writeLines.
	outputMutex sync.Mutex
	writeLines  func(*client.CutPage) error
}

// cutSection is the progress of a client.CutSection.
type cutSection struct {
	cursors []string
	// markTime is when its present end was marked.
	markTime time.Time
}

// retryCutRequest does not wait for the end of a restore, which needs an operator.
func retryCutRequest[Reply any](ctx context.Context, limiter *concurrencyLimiter, isLarge bool, request func(context.Context) (Reply, error)) (reply Reply, err error) {
	retryErr := limiter.retryRequest(ctx, func(ctx context.Context) (bool, error) {
		if reply, err = request(ctx); client.HasCode(err, client.CodeRestoring) {
			return false, nil
		}
		return isLarge, err
	})
	return reply, cmp.Or(retryErr, err)
}

// readCut first copies what existed at its start, and only then finishes the sections, so that none is left as it was hours earlier.
func (r *cutReader) readCut(ctx context.Context, cut *client.Cut) error {
	startTime := time.Now()
	sections := make([]cutSection, len(cut.Sections))
	err := r.runConcurrently(ctx, len(sections), func(ctx context.Context, index int) error {
		sections[index] = cutSection{cut.Sections[index].Cursors, startTime}
		_, err := r.readSection(ctx, &sections[index])
		return err
	})
	if err != nil {
		return err
	}
	timeout := max(catchUpFactor*time.Since(startTime), cmp.Or(r.options.CatchUpTimeout, DefaultCatchUpTimeout))
	return r.runConcurrently(ctx, len(sections), func(ctx context.Context, index int) error {
		return r.finishSection(ctx, &sections[index], timeout)
	})
}

func (r *cutReader) runConcurrently(ctx context.Context, taskCount int, runTask func(ctx context.Context, index int) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(r.options.Concurrency)
	for index := range taskCount {
		tasks.Go(func() error { return runTask(ctx, index) })
	}
	return tasks.Wait()
}

// finishSection ends however fast the writes are: a draft is repeated only while that halves the remainder, and a final advance fixes the end.
func (r *cutReader) finishSection(ctx context.Context, section *cutSection, timeout time.Duration) error {
	deadline, previousAge := time.Now().Add(timeout), time.Duration(math.MaxInt64)
	for expiryCount := 0; expiryCount <= maxExpiryCount || time.Now().Before(deadline); {
		age := time.Since(section.markTime)
		request := client.AdvanceCutRequest{Cursors: section.cursors, Final: age < maxDraftAge || age > previousAge/2}
		advanced, err := retryCutRequest(ctx, r.limiter, false, func(ctx context.Context) (*client.CutSection, error) {
			return r.api.AdvanceCut(ctx, r.options.Org, request)
		})
		if err != nil {
			return err
		}
		*section, previousAge = cutSection{advanced.Cursors, time.Now()}, age
		switch hasExpired, err := r.readSection(ctx, section); {
		case err != nil:
			return err
		case hasExpired:
			expiryCount++
		case request.Final:
			_, err := retryCutRequest(ctx, r.limiter, false, func(ctx context.Context) (any, error) {
				return nil, r.api.SealCut(ctx, r.options.Org, client.CutSection{Cursors: section.cursors})
			})
			return err
		}
	}
	return fmt.Errorf("the export did not catch up with new writes within %s, because the nodes kept losing its snapshots: check their health and free disk space, or raise --catch-up-timeout",
		timeout.Round(time.Second))
}

// readSection moves each cursor to its end, or to where it expires.
func (r *cutReader) readSection(ctx context.Context, section *cutSection) (bool, error) {
	var hasExpired atomic.Bool
	err := r.runConcurrently(ctx, len(section.cursors), func(ctx context.Context, index int) error {
		for {
			page, err := r.copyPage(ctx, section.cursors[index])
			if err != nil {
				return err
			}
			hasExpired.CompareAndSwap(false, page.Expired)
			if section.cursors[index] = page.Next; page.Done || page.Expired {
				return nil
			}
		}
	})
	return hasExpired.Load(), err
}

func (r *cutReader) copyPage(ctx context.Context, cursor string) (*client.CutPage, error) {
	if err := r.pageSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.pageSlots.Release(1)
	// The client's own decoder is several times slower.
	body, err := retryCutRequest(ctx, r.limiter, true, func(ctx context.Context) ([]byte, error) { return r.api.ReadCutPageJSON(ctx, r.options.Org, cursor) })
	if err != nil {
		return nil, err
	}
	page := &client.CutPage{}
	if err := json.Unmarshal(body, page); err != nil {
		return nil, fmt.Errorf("decode a page of the cut: %w", err)
	}
	if page.Next == cursor && !page.Done && !page.Expired {
		return nil, fmt.Errorf("the router returned a page that does not advance the cursor %q", cursor)
	}
	r.outputMutex.Lock()
	defer r.outputMutex.Unlock()
	return page, r.writeLines(page)
}
