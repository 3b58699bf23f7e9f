package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/statefile"
)

const (
	checkpointInterval = time.Second
	maxSampleRefusals  = 5
)

// ImportOptions configure Import.
type ImportOptions struct {
	SourceOptions
	// Concurrency is the number of bulk requests in flight, at least 1.
	Concurrency int
	// CheckpointPath exists while an import is incomplete, and RefusedPath if it refused a line.
	CheckpointPath, RefusedPath string
	// Resume skips the records that the checkpoint covers, if there is one.
	Resume bool
	// OnProgress, if not nil, is called after each batch. inputBytes is the offset in the input.
	OnProgress func(summary ImportSummary, inputBytes int64)
	// OnValidationProgress, if not nil, is called periodically before the first write.
	OnValidationProgress func(inputBytes int64)
	// OnSkippedLine, if not nil, is called before the first write for each caption above a header, and each row that SkipFooter ignores.
	OnSkippedLine func(Refusal)
}

// ImportSummary counts the records of a prefix of the input, those before a resumption included.
type ImportSummary struct {
	// RecordCount is the sum of the next four counts.
	RecordCount     int64 `json:"record_count"`
	AppliedCount    int64 `json:"applied_count"`
	DuplicateCount  int64 `json:"duplicate_count"`
	SupersededCount int64 `json:"superseded_count"`
	RefusedCount    int64 `json:"refused_count"`
	// LostCount counts the refused records that have a lost_version. Their repairs were applied.
	LostCount int64 `json:"lost_count,omitzero"`
	// SupersededACLCount counts the records whose ACL lost to one of a higher version, whatever became of their content.
	SupersededACLCount int64 `json:"superseded_acl_count"`
	// NoACLCount counts the documents without an ACL. Each keeps the one that it had, if any.
	NoACLCount int64 `json:"no_acl_count"`
	// NoReadersCount counts the plain documents whose empty allow list took effect.
	NoReadersCount int64 `json:"no_readers_count"`
	// ResumedCount is the number of records that were skipped because of the checkpoint.
	ResumedCount int64 `json:"resumed_count"`
	// MayHaveWritten is false only if the cluster has certainly applied no record, within the prefix or after it.
	MayHaveWritten bool `json:"-"`
	// FirstRefusals are the first refused lines, without their text.
	FirstRefusals []Refusal `json:"first_refusals,omitempty"`
}

// importer has one goroutine that reads records, one that forms batches, one for each batch in flight, and
// the caller's, which commits batches in input order.
type importer struct {
	api     *client.Client
	options ImportOptions
	inputs  []*inputFile
	// inputByteCount is the progress through all inputs, first of their validation.
	inputByteCount atomic.Int64

	// The committing goroutine owns the remaining fields.
	committed      checkpoint
	refusals       refusalFile
	checkpointTime time.Time
}

// Import writes the records of inputs. A refused NDJSON line is not an error. After an error, the summary
// and the checkpoint cover the records that are certainly done, and a read of input may be pending.
// Every CSV file is validated before the first write.
func Import(ctx context.Context, api *client.Client, inputs []Input, options ImportOptions) (_ ImportSummary, err error) {
	for _, path := range []string{options.CheckpointPath, options.RefusedPath} {
		unlock, err := lockStatePath(path)
		if err != nil {
			return ImportSummary{}, err
		}
		defer unlock()
	}
	m := &importer{api: api, options: options, refusals: refusalFile{path: options.RefusedPath}, checkpointTime: time.Now()}
	defer m.closeInputs()
	if err := m.addInputs(inputs); err != nil {
		return ImportSummary{}, err
	}
	if err := retryTransientErrors(ctx, func(ctx context.Context) (err error) {
		if m.committed.ClusterID, err = api.GetClusterID(ctx); err == nil {
			m.committed.HistoryID, err = api.GetHistoryID(ctx)
		}
		return err
	}); err != nil {
		return ImportSummary{}, err
	}
	if options.Resume {
		m.committed, err = readCheckpoint(options.CheckpointPath, m.committed)
		m.committed.Summary.ResumedCount = m.committed.Summary.RecordCount
		m.committed.Summary.MayHaveWritten = m.committed.Summary.RecordCount > m.committed.Summary.RefusedCount-m.committed.Summary.LostCount
	} else {
		err = removeFile(options.CheckpointPath)
	}
	if err := cmp.Or(err, m.committed.bindOptions(&options.SourceOptions)); err != nil {
		return ImportSummary{}, err
	}
	if err := m.refusals.truncate(m.committed.RefusedBytes); err != nil {
		return ImportSummary{}, err
	}
	if summary, err := m.validateInputs(ctx); err != nil {
		return summary, errors.Join(err, m.refusals.Close())
	}
	if err = m.runPipeline(ctx); err == nil {
		err = m.checkHistoryID(ctx)
	}
	if err != nil {
		return m.committed.Summary, errors.Join(err, m.saveCheckpoint(), m.refusals.Close())
	}
	if err := m.refusals.Close(); err != nil {
		return m.committed.Summary, err
	}
	return m.committed.Summary, removeFile(options.CheckpointPath)
}

func (m *importer) checkHistoryID(ctx context.Context) error {
	var historyID string
	err := retryTransientErrors(ctx, func(ctx context.Context) (err error) {
		historyID, err = m.api.GetHistoryID(ctx)
		return err
	})
	if err == nil && historyID != m.committed.HistoryID {
		return ErrClusterRecovered
	}
	return err
}

func (m *importer) runPipeline(ctx context.Context) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	inputContext, stopInput := context.WithCancel(ctx)
	defer stopInput()
	// With the batch that is being committed, Concurrency are in flight.
	batches := make(chan *batch, m.options.Concurrency-1)
	var readErr error
	resumed := m.committed
	go func() {
		defer close(batches)
		limiter := newConcurrencyLimiter(m.api, m.options.Concurrency)
		var recent []*batch // include all that are in flight
		readErr = m.formBatches(inputContext, resumed, func(current *batch) error {
			err := enqueueBatch(inputContext, recent, current, batches)
			if recent = append(slices.DeleteFunc(recent, (*batch).isCommitted), current); err == nil {
				go func() { current.written <- current.writeRecords(ctx, limiter) }()
			}
			return err
		})
	}()
	for next := range batches {
		writeErr := <-next.written
		if next.mayBeWritten {
			m.committed.Summary.MayHaveWritten = true
		}
		if err = cmp.Or(err, writeErr); err == nil {
			err = m.commitBatch(next)
		}
		if err != nil && (m.committed.Summary.MayHaveWritten || client.IsTransient(err)) {
			cancel()
		} else if err != nil {
			// Only the responses to the batches in flight show whether the import changed nothing.
			stopInput()
		}
	}
	return cmp.Or(err, readErr)
}

// enqueueBatch returns once current may be written.
func enqueueBatch(ctx context.Context, recent []*batch, current *batch, batches chan<- *batch) error {
	for _, previous := range recent {
		if !current.mustFollow(previous) {
			continue
		}
		select {
		case <-previous.committed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	select {
	case batches <- current:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (m *importer) commitBatch(next *batch) error {
	summary := m.committed.Summary
	for i := range next.records {
		if err := m.countRecord(&summary, &next.records[i]); err != nil {
			return err
		}
	}
	m.committed.Summary, m.committed.Checksum = summary, next.checksum
	// A resumed import must not repeat the writes before an erasure or a repair.
	if next.isOrdered || time.Since(m.checkpointTime) >= checkpointInterval {
		if err := m.saveCheckpoint(); err != nil {
			return err
		}
	}
	close(next.committed)
	if m.options.OnProgress != nil {
		m.options.OnProgress(summary, m.inputByteCount.Load())
	}
	return nil
}

func (m *importer) countRecord(summary *ImportSummary, done *record) error {
	summary.RecordCount++
	switch outcome := done.outcome; {
	case outcome.Status != http.StatusOK:
		refusal := done.buildRefusal()
		if summary.RefusedCount++; len(summary.FirstRefusals) < maxSampleRefusals {
			sample := refusal
			sample.Text = ""
			summary.FirstRefusals = append(summary.FirstRefusals, sample)
		}
		return m.refusals.appendRefusal(refusal)
	case outcome.Result == client.ResultSuperseded:
		summary.SupersededCount++
	case outcome.Result == client.ResultApplied || outcome.ACLResult == client.ResultApplied:
		summary.AppliedCount++
	default:
		summary.DuplicateCount++
	}
	switch {
	case done.outcome.SupersededByLaterLine:
	case done.outcome.ACLResult == client.ResultSuperseded || done.isACL && done.outcome.Result == client.ResultSuperseded:
		summary.SupersededACLCount++
	case done.hasNoACL:
		summary.NoACLCount++
	case done.hasNoReaders:
		summary.NoReadersCount++
	}
	return nil
}

func (m *importer) saveCheckpoint() error {
	if m.committed.Summary.RecordCount == 0 {
		return nil
	}
	if err := m.refusals.syncFile(); err != nil {
		return err
	}
	m.committed.RefusedBytes, m.checkpointTime = m.refusals.byteCount, time.Now()
	if err := statefile.Write(vfs.Default, m.options.CheckpointPath, checkpointMagic, &m.committed); err != nil {
		return fmt.Errorf("save the checkpoint (--checkpoint chooses its path): %w", err)
	}
	return nil
}
