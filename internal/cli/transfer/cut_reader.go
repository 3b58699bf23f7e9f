package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/semaphore"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/backup"
)

// cutReader is the backup.CutSource of an export.
type cutReader struct {
	api     *client.Client
	options ExportOptions
	limiter *concurrencyLimiter
	// pageSlots bounds the pages that are being read or wait for writeLines.
	pageSlots *semaphore.Weighted
	// pageBytes limits the next pages, unless it is 0.
	pageBytes atomic.Int64
	// outputMutex serializes the calls of writeLines.
	outputMutex sync.Mutex
	writeLines  func(*client.CutPage) error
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

func (r *cutReader) readCut(ctx context.Context, cut *client.Cut) error {
	copier := backup.CutCopier[string]{Source: r, Concurrency: r.options.Concurrency, CatchUpTimeout: cmp.Or(r.options.CatchUpTimeout, backup.DefaultCatchUpTimeout), MarkTime: time.Now()}
	for _, section := range cut.Sections {
		copier.Sections = append(copier.Sections, section.Cursors)
	}
	err := copier.CopyDrafts(ctx)
	if err == nil {
		err = copier.FinishSections(ctx)
	}
	if errors.Is(err, backup.ErrCatchUpTimeout) {
		return fmt.Errorf("%w, or raise --catch-up-timeout", err)
	}
	return err
}

func (r *cutReader) AdvanceSection(ctx context.Context, section []string, isFinal bool) ([]string, error) {
	advanced, err := retryCutRequest(ctx, r.limiter, false, func(ctx context.Context) (*client.CutSection, error) {
		return r.api.AdvanceCut(ctx, r.options.Org, client.AdvanceCutRequest{Cursors: section, Final: isFinal})
	})
	if err != nil {
		return nil, err
	}
	return advanced.Cursors, nil
}

func (r *cutReader) SealSection(ctx context.Context, section []string) error {
	_, err := retryCutRequest(ctx, r.limiter, false, func(ctx context.Context) (any, error) {
		return nil, r.api.SealCut(ctx, r.options.Org, client.CutSection{Cursors: section})
	})
	return err
}

func (r *cutReader) CopyPage(ctx context.Context, cursor string) (next string, isDone, isExpired bool, err error) {
	if err := r.pageSlots.Acquire(ctx, 1); err != nil {
		return "", false, false, err
	}
	defer r.pageSlots.Release(1)
	page, err := r.readPage(ctx, cursor)
	if err != nil {
		return "", false, false, err
	}
	r.outputMutex.Lock()
	defer r.outputMutex.Unlock()
	return page.Next, page.Done, page.Expired, r.writeLines(page)
}

// requestPage returns JSON, since the client's own decoder is several times slower. A long response can be evicted,
// so pages are small after a slow one has broken off, and double with each fast one.
func (r *cutReader) requestPage(ctx context.Context, cursor string) ([]byte, error) {
	startTime, maxBytes := time.Now(), cmp.Or(r.pageBytes.Load(), api.MaxCutPageBytes)
	if maxBytes > api.MinCutPageBytes {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, divisibleRequestTimeout)
		defer cancel()
	}
	body, err := r.api.ReadLimitedCutPageJSON(ctx, r.options.Org, cursor, maxBytes)
	_, isResponse := errors.AsType[*client.Error](err)
	switch isFast := time.Since(startTime) < fastRequestDuration; {
	case maxBytes < api.MaxCutPageBytes && client.HasCode(err, client.CodeInvalidRequest):
		return r.api.ReadCutPageJSON(ctx, r.options.Org, cursor) // The router may be of an earlier release.
	case err == nil && isFast:
		r.pageBytes.CompareAndSwap(maxBytes, min(2*maxBytes, api.MaxCutPageBytes))
	case err != nil && !isResponse && !isFast:
		r.pageBytes.Store(api.MinCutPageBytes)
	}
	return body, err
}

func (r *cutReader) readPage(ctx context.Context, cursor string) (*client.CutPage, error) {
	body, err := retryCutRequest(ctx, r.limiter, true, func(ctx context.Context) ([]byte, error) { return r.requestPage(ctx, cursor) })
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
	return page, nil
}
