package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/client"
)

// A router limits the duration of an upload, so a batch is sent in smaller requests after one has failed.
const (
	requestSizeDivisor = 8
	minRequestBytes    = 32 << 10
	// divisibleRequestTimeout applies to a request that a smaller one can replace.
	divisibleRequestTimeout = 20 * time.Second
)

// requestLine is the line of a record, or else one that listPrerequisites has derived from a refused edit.
type requestLine struct {
	text                []byte
	record              *record
	prerequisiteOutcome *atomic.Pointer[client.BulkItem]
}

// batchWriter sends the requests of one batch.
type batchWriter struct {
	*batch
	refusedPermissions *refusedPermissions
	maxRequestBytes    int
	// hasFailed means that a request has failed transiently, for a line or as a whole.
	hasFailed bool
	// lastRefusal is the last such failure that a response has reported.
	lastRefusal error
	// outcomeCount counts the lines that have their outcome.
	outcomeCount int
}

// writePermissions sends the batch until every record has its outcome, or only edits remain and the cluster has refused one.
// It returns those. earlierEdits are the refused edits of the batches that this one depends on.
func (w *batchWriter) writePermissions(ctx context.Context, limiter *concurrencyLimiter, earlierEdits []*refusedEdit) (edits []*refusedEdit, err error) {
	if err := fillRefusedEdits(w.records, earlierEdits); err != nil {
		return nil, err
	}
	err = w.writeLines(ctx, limiter, func() []requestLine {
		if lines := w.listPrerequisites(earlierEdits); len(lines) > 0 {
			return lines
		}
		if earlierEdits = nil; w.hasFailed {
			if lines := w.listPermissionChanges(); len(lines) > 0 || w.lastRefusal != nil {
				return lines
			}
		}
		return w.listPendingRecords()
	})
	for _, pending := range w.listPendingRecords() {
		edits = append(edits, pending.record.markRefusedEdit())
	}
	return edits, err
}

func (w *batchWriter) listPendingRecords() (lines []requestLine) {
	for i := range w.records {
		if next := &w.records[i]; next.isPending() {
			lines = append(lines, requestLine{text: next.line, record: next})
		}
	}
	return lines
}

// listPrerequisites returns the lines that let the whole batch pass earlierEdits.
func (w *batchWriter) listPrerequisites(earlierEdits []*refusedEdit) (lines []requestLine) {
	if len(earlierEdits) == 0 {
		return nil
	}
	index := newEditIndex(earlierEdits)
	for _, pending := range w.listPendingRecords() {
		lines = append(lines, index.takePrerequisites(pending.record.recordKey)...)
	}
	return lines
}

// listPermissionChanges returns the pending lines other than edits, each after the lines that let it pass the batch's edits.
func (w *batchWriter) listPermissionChanges() (lines []requestLine) {
	index := newEditIndex(nil)
	for i := range w.records {
		switch next := &w.records[i]; {
		case next.isInvalidEdit():
			index.addEdit(next.markRefusedEdit())
		case !next.isPending():
		case !next.isEdit():
			lines = append(append(lines, index.takePrerequisites(next.recordKey)...), requestLine{text: next.line, record: next})
		default:
			if index.addEdit(next.markRefusedEdit()); !next.isACLOptional {
				lines = append(lines, index.takePrerequisites(next.recordKey)...)
			}
		}
	}
	return lines
}

// writeLines sends the lines of listLines, which it calls again after each request, until there are none.
func (w *batchWriter) writeLines(ctx context.Context, limiter *concurrencyLimiter, listLines func() []requestLine) (err error) {
	for lines := listLines(); err == nil && len(lines) > 0; {
		err = limiter.retryRequest(ctx, func(ctx context.Context) (isLarge bool, err error) {
			previousCount := w.outcomeCount
			isLarge, err = w.sendRequest(ctx, limiter.api, lines)
			if client.IsTransient(err) {
				w.hasFailed = true
				if _, isResponse := errors.AsType[*client.Error](err); isResponse {
					w.lastRefusal = err
				} else if ctx.Err() != nil {
					// The refusals, and not the interruption of the last attempt, are the cause of the timeout.
					err = cmp.Or(w.lastRefusal, err)
				}
			}
			// The timeout starts again after any progress.
			if lines = listLines(); (len(lines) == 0 || w.outcomeCount > previousCount) && client.IsTransient(err) {
				return false, nil
			}
			return isLarge, err
		})
	}
	return err
}

// sendRequest sends the first of lines. Only a single line exceeds maxRequestBytes.
func (w *batchWriter) sendRequest(ctx context.Context, api *client.Client, lines []requestLine) (isLarge bool, err error) {
	if lines, err = w.refusedPermissions.insertLines(lines); err != nil {
		return false, err
	}
	body := make([]byte, 0, min(w.byteCount, w.maxRequestBytes))
	for count, next := range lines {
		if count > 0 && len(body)+len(next.text) >= w.maxRequestBytes {
			lines = lines[:count]
			break
		}
		body = append(append(body, next.text...), '\n')
	}
	if isLarge = len(body) > minRequestBytes; isLarge && len(lines) > 1 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, divisibleRequestTimeout)
		defer cancel()
	}
	response, err := api.WriteBulkLines(ctx, body)
	if len(lines) == 1 && client.HasCode(err, client.CodeTooLarge) {
		return false, w.setOutcomes(lines, []client.BulkItem{{Status: http.StatusRequestEntityTooLarge, Code: client.CodeTooLarge, Detail: err.Error()}})
	} else if err != nil {
		w.summary.MayHaveWritten = w.summary.MayHaveWritten || client.IsOutcomeUnknown(err)
		w.maxRequestBytes = max(len(body)/requestSizeDivisor, minRequestBytes)
		return isLarge, err
	}
	// After a response, the size is not the cause of a line's failure.
	return false, w.setOutcomes(lines, response.Items)
}

// setOutcomes returns the error of the last line that failed transiently, if any did.
func (w *batchWriter) setOutcomes(lines []requestLine, items []client.BulkItem) (err error) {
	if len(items) != len(lines) {
		w.summary.MayHaveWritten = true
		return fmt.Errorf("the bulk response has %d items, expected %d", len(items), len(lines))
	}
	hasRefusedPermission := false
	for i, item := range items {
		itemErr, sent := item.GetError(), lines[i].record
		w.summary.MayHaveWritten = w.summary.MayHaveWritten || itemErr == nil || item.ACLResult != "" || client.IsOutcomeUnknown(itemErr)
		isTransient := client.IsTransient(itemErr)
		if !isTransient {
			w.outcomeCount++
		}
		switch {
		case sent == nil && isTransient:
			err, hasRefusedPermission = itemErr, true
		case sent == nil:
			lines[i].prerequisiteOutcome.CompareAndSwap(nil, new(item))
		case isTransient:
			err, hasRefusedPermission = sent.wrapError(itemErr), hasRefusedPermission || !sent.isEdit()
			if sent.isACLOptional = item.Status == http.StatusTooManyRequests && !hasRefusedPermission; item.ACLResult != "" {
				sent.markRefusedEdit().aclOutcome.CompareAndSwap(nil, new(item))
			}
		default:
			if sent.outcome = item; sent.refusedEdit != nil {
				sent.outcome.ACLResult = sent.refusedEdit.getACLResult(item.ACLResult)
			}
			w.refusedPermissions.addLine(sent.getRefusedPermission())
			if item.GrantAwaits != nil && sent.isInvalidEdit() {
				sent.refusedEdit = sent.getInvalidEdit().buildRefusedEdit()
			}
		}
	}
	return err
}
