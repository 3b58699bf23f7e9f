package transfer

import (
	"context"
	"fmt"
	"net/http"

	"github.com/genswitch/genswitch/client"
)

// A batch ends at either limit.
const (
	maxBatchBytes   = 2 << 20
	maxBatchRecords = 2000
)

// batch is consecutive records that one bulk request writes.
type batch struct {
	records   []record
	byteCount int
	// checksum is that of all records up to the batch's last.
	checksum string
	// isOrdered means that no other batch is in flight with this one, which has one record.
	isOrdered bool
	// written receives the result of writeRecords, and committed is closed once it is counted.
	written   chan error
	committed chan struct{}
}

func newBatch() *batch { return &batch{written: make(chan error, 1), committed: make(chan struct{})} }

func (b *batch) canAppend(next *record) bool {
	return len(b.records) == 0 || !b.isOrdered && !next.isOrdered && len(b.records) < maxBatchRecords && b.byteCount+len(next.text) <= maxBatchBytes
}

// writeRecords sets the outcome of every record. It repeats only the lines that failed transiently.
func (b *batch) writeRecords(ctx context.Context, api *client.Client) error {
	return retryTransientErrors(ctx, func() error {
		var pending []*record
		body := make([]byte, 0, b.byteCount+b.byteCount/8)
		for i := range b.records {
			if next := &b.records[i]; next.outcome.Status == 0 {
				pending, body = append(pending, next), append(append(body, next.line...), '\n')
			}
		}
		if len(pending) == 0 {
			return nil
		}
		response, err := api.WriteBulkLines(ctx, body)
		if len(pending) == 1 && client.HasCode(err, client.CodeTooLarge) {
			pending[0].outcome = client.BulkItem{Status: http.StatusRequestEntityTooLarge, Code: client.CodeTooLarge, Detail: err.Error()}
			return nil
		} else if err != nil {
			return err
		} else if len(response.Items) != len(pending) {
			return fmt.Errorf("the bulk response has %d items, expected %d", len(response.Items), len(pending))
		}
		for i, item := range response.Items {
			if itemErr := item.GetError(); isTransient(itemErr) {
				err = newLineError(pending[i].lineNumber, itemErr)
			} else {
				pending[i].outcome = item
			}
		}
		return err
	})
}
