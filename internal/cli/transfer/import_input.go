package transfer

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/go-json-experiment/json/jsontext"
)

// maxBatchDelay limits the time for which the records of a pipe wait for further ones.
const maxBatchDelay = time.Second

// readResult is a result of source.readRecord.
type readResult struct {
	record
	err error
}

// readInput sends the records after resumed to results, and returns the error that follows them. It adds the
// skipped records to digest before it sends anything.
func (m *importer) readInput(ctx context.Context, resumed checkpoint, digest *lineDigest, results chan<- readResult) readResult {
	text, decompressor, err := m.options.openText(&m.input)
	if err != nil {
		return readResult{err: err}
	}
	defer func() { _ = decompressor.Close() }()
	var records source = &ndjsonSource{options: &m.options.SourceOptions, input: text}
	if m.options.Format == FormatCSV {
		if records, err = newCSVSource(text, &m.options.SourceOptions); err != nil {
			return readResult{err: err}
		}
	}
	if err := skipRecords(records, digest, resumed); err != nil {
		return readResult{err: err}
	}
	var decoder jsontext.Decoder
	for {
		next, err := records.readRecord()
		if err != nil {
			return readResult{next, err}
		}
		next.orgHash, next.documentHash = hashDocument(&decoder, next.line)
		select {
		case results <- readResult{record: next}:
		case <-ctx.Done():
			return readResult{err: ctx.Err()}
		}
	}
}

func skipRecords(records source, digest *lineDigest, resumed checkpoint) error {
	for digest.lineCount < resumed.Summary.RecordCount {
		next, err := records.readRecord()
		if err == io.EOF {
			break
		} else if err != nil {
			return err
		}
		digest.addLine(next.line)
	}
	if resumed.Summary.RecordCount > 0 && digest.formatChecksum() != resumed.Checksum {
		return fmt.Errorf("the first %d records or the options differ from those of the checkpoint; run without --resume to start again", resumed.Summary.RecordCount)
	}
	return nil
}

// formBatches passes the records after resumed to startBatch, until the input or ctx ends.
func (m *importer) formBatches(ctx context.Context, resumed checkpoint, startBatch func(*batch) error) error {
	var digest lineDigest
	results, lastResult := make(chan readResult), make(chan readResult, 1)
	// A read of standard input cannot be interrupted, so nothing waits for this goroutine after an error.
	go func() { lastResult <- m.readInput(ctx, resumed, &digest, results) }()
	var delayEnd <-chan time.Time
	for current := newBatch(); ; {
		var next readResult
		isDue := false
		select {
		case next = <-results:
		case next = <-lastResult:
		case <-delayEnd:
			isDue = true
		case <-ctx.Done():
			return ctx.Err()
		}
		if next.previousErr != nil && !current.refuseLastRecord(next.previousErr) && digest.lineCount > resumed.Summary.RecordCount {
			return fmt.Errorf("record %d has been sent, but %w, and import it with a higher version", digest.lineCount, next.previousErr)
		}
		if len(current.records) > 0 && (isDue || next.err != nil || !current.canAppend(&next.record)) {
			current.checksum = digest.formatChecksum()
			if err := startBatch(current); err != nil {
				return err
			}
			current = newBatch()
		}
		switch {
		case next.err == io.EOF:
			return nil
		case next.err != nil:
			return next.err
		case isDue:
			continue
		case len(current.records) == 0 && m.isPipe:
			delayEnd = time.After(maxBatchDelay)
		}
		digest.addLine(next.line)
		current.appendRecord(next.record)
	}
}
