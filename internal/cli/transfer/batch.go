package transfer

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/zeebo/xxh3"

	"github.com/genswitch/genswitch/client"
)

// A batch ends at either limit.
const (
	maxBatchBytes   = 2 << 20
	maxBatchRecords = 2000
)

// A router limits the duration of an upload, so a batch is sent in smaller requests after one has failed.
const (
	requestSizeDivisor = 8
	minRequestBytes    = 32 << 10
	// divisibleRequestTimeout applies to a request that a smaller one can replace.
	divisibleRequestTimeout = 20 * time.Second
)

// batch is consecutive records, which normally take one bulk request.
type batch struct {
	records   []record
	byteCount int
	// checksum is that of all records up to the batch's last.
	checksum string
	// isOrdered means that no other batch is in flight with this one. Only its first record is ordered.
	isOrdered bool
	// hasFailed is set once a request has failed, or one of its lines transiently.
	hasFailed bool
	// mayBeWritten is set once a request has, or may have, applied a record.
	mayBeWritten bool
	// written receives the result of writeRecords, and committed is closed once it is counted.
	written   chan error
	committed chan struct{}
}

func newBatch() *batch {
	return &batch{written: make(chan error, 1), committed: make(chan struct{})}
}

func (b *batch) isCommitted() bool {
	select {
	case <-b.committed:
		return true
	default:
		return false
	}
}

func (b *batch) hasPendingRecord() bool {
	for i := range b.records {
		if b.records[i].outcome.Status == 0 {
			return true
		}
	}
	return false
}

// hashDocument returns hashes of the org of a bulk line, and of its org and id, or 0 if it lacks one. It does not read the text after them.
func hashDocument(decoder *jsontext.Decoder, line []byte) (orgHash, documentHash uint64) {
	decoder.Reset(bytes.NewBuffer(line), verbatimStrings)
	var org, id string
	for _, err := decoder.ReadToken(); err == nil && (org == "" || id == ""); {
		var name jsontext.Token
		switch name, err = decoder.ReadToken(); {
		case err != nil:
		case name.String() == "org":
			err = json.UnmarshalDecode(decoder, &org)
		case name.String() == "id":
			err = json.UnmarshalDecode(decoder, &id)
		default:
			err = decoder.SkipValue()
		}
	}
	if orgHash = xxh3.HashString(org); org == "" || id == "" {
		return orgHash, 0
	}
	return orgHash, xxh3.HashStringSeed(id, orgHash)
}

func (b *batch) canAppend(next *record) bool {
	// In a backup of release 0.1.0, the reset of a member lifts its denial until the next line restores it.
	isOpen := !b.isOrdered || len(b.records) == 1 && bytes.HasPrefix(b.records[0].line, []byte(opPrefix+client.OpResetMember))
	if len(b.records) == 0 {
		return true
	}
	// In the next batch, the ACL of the last document would have to wait for this one.
	last := &b.records[len(b.records)-1]
	isACLOfLast := next.isACL && !last.isACL && next.documentHash == last.documentHash
	return isOpen && !next.isOrdered && (isACLOfLast || len(b.records) < maxBatchRecords && b.byteCount+next.getSize() <= maxBatchBytes)
}

func (r *record) getSize() int { return max(len(r.text), len(r.line)+1) }

func (b *batch) appendRecord(next record) {
	b.records, b.isOrdered, b.byteCount = append(b.records, next), b.isOrdered || next.isOrdered, b.byteCount+next.getSize()
}

// refuseLastRecord returns false if the batch is empty.
func (b *batch) refuseLastRecord(err error) bool {
	if len(b.records) > 0 && b.records[len(b.records)-1].outcome.Status == 0 {
		b.records[len(b.records)-1].setInvalid(err)
	}
	return len(b.records) > 0
}

// buildRequest returns the first of ready, and their lines. Only a single line exceeds maxBytes.
func (b *batch) buildRequest(ready []*record, maxBytes int) (pending []*record, body []byte) {
	body = make([]byte, 0, min(b.byteCount, maxBytes))
	for i, next := range ready {
		if i > 0 && len(body)+len(next.line) >= maxBytes {
			return ready[:i], body
		}
		body = append(append(body, next.line...), '\n')
	}
	return ready, body
}

// writeRecords sets the outcome of every record. It repeats only the lines that failed transiently.
// waitContext ends a wait for earlier batches, but no request.
func (b *batch) writeRecords(ctx, waitContext context.Context, limiter *concurrencyLimiter, schedule *scheduler) error {
	for maxBytes := maxBatchBytes; ; {
		ready, err := schedule.waitForRecords(waitContext, b)
		if len(ready) == 0 {
			return err
		}
		isRetry := false
		if err := limiter.retryRequest(ctx, func(ctx context.Context) (isLarge bool, _ error) {
			if isRetry {
				ready, _ = schedule.listReadyRecords(b)
			}
			isRetry = true
			pending, body := b.buildRequest(ready, maxBytes)
			if isLarge = len(body) > minRequestBytes; isLarge && len(pending) > 1 {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, divisibleRequestTimeout)
				defer cancel()
			}
			response, err := limiter.api.WriteOrderedBulkLines(ctx, body)
			// After a response, the size is not the cause of a line's failure.
			return isLarge && err != nil, schedule.updateBatch(b, func() error {
				if len(pending) == 1 && client.HasCode(err, client.CodeTooLarge) {
					pending[0].outcome = client.BulkItem{Status: http.StatusRequestEntityTooLarge, Code: client.CodeTooLarge, Detail: err.Error()}
					return nil
				} else if err != nil {
					b.mayBeWritten, maxBytes = b.mayBeWritten || client.IsOutcomeUnknown(err), max(len(body)/requestSizeDivisor, minRequestBytes)
					return err
				}
				return b.setOutcomes(pending, response.Items)
			})
		}); err != nil {
			return err
		}
	}
}

// setOutcomes returns the error of the last line that failed transiently, if any did.
func (b *batch) setOutcomes(pending []*record, items []client.BulkItem) (err error) {
	if len(items) != len(pending) {
		b.mayBeWritten = true
		return fmt.Errorf("the bulk response has %d items, expected %d", len(items), len(pending))
	}
	for i, item := range items {
		itemErr := item.GetError()
		b.mayBeWritten = b.mayBeWritten || itemErr == nil || client.IsOutcomeUnknown(itemErr)
		if client.IsTransient(itemErr) {
			err = newLineError(pending[i].lineNumber, itemErr)
		} else {
			pending[i].outcome = item
		}
	}
	return err
}
