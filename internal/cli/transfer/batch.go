package transfer

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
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
	// documentHashes are those of records. They do not change once the batch is in flight.
	documentHashes map[uint64]bool
	// dependentACLOrgs has the orgHash of each set_acl that follows another line of its document, so the router may refuse it with that edit.
	// No later add_member of that organization may pass it: the ACL may take the document from that group.
	dependentACLOrgs, memberAdditionOrgs map[uint64]bool
	// mayBeWritten is set once a request has, or may have, applied a record.
	mayBeWritten bool
	// written receives the result of writeRecords, and committed is closed once it is counted.
	written   chan error
	committed chan struct{}
}

func newBatch() *batch {
	return &batch{
		documentHashes: map[uint64]bool{}, dependentACLOrgs: map[uint64]bool{}, memberAdditionOrgs: map[uint64]bool{},
		written: make(chan error, 1), committed: make(chan struct{}),
	}
}

func (b *batch) isCommitted() bool {
	select {
	case <-b.committed:
		return true
	default:
		return false
	}
}

// mustFollow reports whether b may not be in flight with previous. The lines of a document give the same final state in any
// order, but a grant that passes a redaction exposes the old text meanwhile.
func (b *batch) mustFollow(previous *batch) bool {
	for hash := range b.documentHashes {
		if previous.documentHashes[hash] {
			return true
		}
	}
	for hash := range b.memberAdditionOrgs {
		if previous.dependentACLOrgs[hash] {
			return true
		}
	}
	return b.isOrdered || previous.isOrdered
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
	} else if next.isMemberAddition && b.dependentACLOrgs[next.orgHash] {
		return false
	}
	// In the next batch, the ACL of the last document would have to wait for this one.
	last := &b.records[len(b.records)-1]
	isACLOfLast := next.isACL && !last.isACL && next.documentHash == last.documentHash
	return isOpen && !next.isOrdered && (isACLOfLast || len(b.records) < maxBatchRecords && b.byteCount+next.getSize() <= maxBatchBytes)
}

func (r *record) getSize() int { return max(len(r.text), len(r.line)+1) }

func (b *batch) appendRecord(next record) {
	if next.isACL && b.documentHashes[next.documentHash] {
		b.dependentACLOrgs[next.orgHash] = true
	} else if next.isMemberAddition {
		b.memberAdditionOrgs[next.orgHash] = true
	}
	if next.documentHash != 0 {
		b.documentHashes[next.documentHash] = true
	}
	b.records, b.isOrdered, b.byteCount = append(b.records, next), b.isOrdered || next.isOrdered, b.byteCount+next.getSize()
}

// buildRequest returns the first records without an outcome, and their lines. Only a single line exceeds maxBytes.
func (b *batch) buildRequest(maxBytes int) (pending []*record, body []byte) {
	for i := range b.records {
		if next := &b.records[i]; next.outcome.Status == 0 {
			if pending == nil {
				body = make([]byte, 0, min(b.byteCount, maxBytes))
			} else if len(body)+len(next.line) >= maxBytes {
				break
			}
			pending, body = append(pending, next), append(append(body, next.line...), '\n')
		}
	}
	return pending, body
}

// writeRecords sets the outcome of every record. It repeats only the lines that failed transiently.
func (b *batch) writeRecords(ctx context.Context, limiter *concurrencyLimiter) (err error) {
	isPending := func(next record) bool { return next.outcome.Status == 0 }
	for maxBytes := maxBatchBytes; err == nil && slices.ContainsFunc(b.records, isPending); {
		err = limiter.retryRequest(ctx, func(ctx context.Context) (isLarge bool, _ error) {
			pending, body := b.buildRequest(maxBytes)
			if isLarge = len(body) > minRequestBytes; isLarge && len(pending) > 1 {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, divisibleRequestTimeout)
				defer cancel()
			}
			response, err := limiter.api.WriteBulkLines(ctx, body)
			if len(pending) == 1 && client.HasCode(err, client.CodeTooLarge) {
				pending[0].outcome = client.BulkItem{Status: http.StatusRequestEntityTooLarge, Code: client.CodeTooLarge, Detail: err.Error()}
				return false, nil
			} else if err != nil {
				b.mayBeWritten, maxBytes = b.mayBeWritten || client.IsOutcomeUnknown(err), max(len(body)/requestSizeDivisor, minRequestBytes)
				return isLarge, err
			}
			// After a response, the size is not the cause of a line's failure.
			return false, b.setOutcomes(pending, response.Items)
		})
	}
	return err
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
