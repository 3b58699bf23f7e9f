package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/statefile"
	"github.com/genswitch/genswitch/internal/cli/transfer/opensearch"
)

const checkpointInterval = time.Second

// ImportOptions configure Import.
type ImportOptions struct {
	SourceOptions
	// Index, if not nil, is read instead of any input.
	Index *opensearch.Index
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
	// OnAbandonedEdits, if not nil, is called when the import stops repeating refused edits, and reads on for the revocations.
	OnAbandonedEdits func()
	// batchRecordLimit, if not 0, replaces maxBatchRecords in a test.
	batchRecordLimit int
}

// importer has one goroutine that reads records, one that forms batches, one for each batch in flight, and
// the caller's, which commits batches in input order.
type importer struct {
	api     *client.Client
	options ImportOptions
	inputs  []*inputFile
	// inputByteCount is the progress through all inputs, first of their validation.
	inputByteCount atomic.Int64
	failed         failedRecords

	// The committing goroutine owns the remaining fields.
	committed      checkpoint
	refusals       refusalFile
	checkpointTime time.Time
}

// Import writes the records of inputs. A refused NDJSON line that names its document is not an error. After an error, the summary
// and the checkpoint cover the records that are certainly done, and a read of input may be pending.
// Every file, and CSV from a pipe, is validated before the first write.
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
	if err := checkCheckpointPath(options.CheckpointPath); err != nil {
		return ImportSummary{}, err
	}
	if options.Resume {
		m.committed, err = readCheckpoint(options.CheckpointPath, m.committed)
		m.committed.Summary.ResumedCount = m.committed.Summary.RecordCount
		m.committed.Summary.MayHaveWritten = m.committed.Summary.RecordCount > m.committed.Summary.RefusedCount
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

func (m *importer) saveCheckpoint() error {
	if m.committed.Summary.RecordCount == 0 {
		return nil
	}
	if err := m.refusals.syncFile(); err != nil {
		return err
	}
	m.committed.Failures = m.failed.listFailures(m.committed.Summary.RecordCount)
	m.committed.RefusedBytes, m.checkpointTime = m.refusals.byteCount, time.Now()
	if err := statefile.Write(vfs.Default, m.options.CheckpointPath, checkpointMagic, &m.committed); err != nil {
		return fmt.Errorf("save the checkpoint (--checkpoint chooses its path): %w", err)
	}
	return nil
}
