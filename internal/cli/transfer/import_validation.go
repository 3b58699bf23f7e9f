package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"
)

const validationProgressInterval = 200 * time.Millisecond

// ErrInvalidRows means that a CSV file has invalid rows, or an NDJSON file invalid lines that name no document, and that the import
// has sent nothing. Its summary counts only those.
var ErrInvalidRows = errors.New("nothing was imported, because of invalid rows")

// validateInputs reads every input but a pipe of NDJSON to its end, and lists the records of ErrInvalidRows in the file of refused lines.
func (m *importer) validateInputs(ctx context.Context) (summary ImportSummary, err error) {
	if len(m.options.Mapping.ListDenyPaths()) > 0 && m.hasPipe() {
		return summary, errors.New("a --field for deny is checked before the first write, which a pipe does not allow; save the hits to a file")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	invalidRows, result := make(chan record), make(chan error, 1)
	// A read of standard input cannot be interrupted, so nothing waits for this goroutine after an error.
	go func() {
		for _, input := range m.inputs {
			if err := input.validateContent(ctx, func(invalid record) {
				invalid.fileName = input.displayName
				select {
				case invalidRows <- invalid:
				case <-ctx.Done():
				}
			}); err != nil {
				result <- input.wrapError(err)
				return
			}
		}
		result <- m.checkDenyPaths()
	}()
	for progress := time.Tick(validationProgressInterval); err == nil; {
		select {
		case invalid := <-invalidRows:
			err = m.refuseRecord(&summary, &invalid)
		case <-progress:
			if m.options.OnValidationProgress != nil {
				m.options.OnValidationProgress(m.inputByteCount.Load())
			}
		case <-ctx.Done():
			err = fmt.Errorf("validate the input: %w", ctx.Err())
		case err = <-result:
			if err == nil && summary.RefusedCount > 0 {
				return summary, ErrInvalidRows
			} else if err == nil {
				m.inputByteCount.Store(0)
				m.reportSkippedLines()
				return summary, nil
			}
		}
	}
	return ImportSummary{}, fmt.Errorf("%w (nothing was imported)", err)
}

// checkDenyPaths fails if no hit of the validated files has a value at a path of the deny list.
func (m *importer) checkDenyPaths() error {
	for _, path := range m.options.Mapping.ListDenyPaths() {
		if m.options.Index == nil && !slices.ContainsFunc(m.inputs, func(input *inputFile) bool { return input.hasDenyPath[path] }) {
			return fmt.Errorf("no hit has a value at %q for the deny list; correct or remove that --field", path)
		}
	}
	return nil
}

func (m *importer) reportSkippedLines() {
	for _, input := range m.inputs {
		for _, skipped := range slices.Concat(input.validation.titles, input.validation.footer) {
			if skipped.fileName = input.displayName; m.options.OnSkippedLine != nil {
				m.options.OnSkippedLine(skipped.buildRefusal())
			}
		}
	}
}

// validateContent leaves the input ready to be read from its start.
func (f *inputFile) validateContent(ctx context.Context, refuseRow func(record)) error {
	var err error
	switch {
	case f.options.Format == FormatCSV && f.seeker == nil:
		err = f.spoolCSV(ctx, refuseRow)
	case f.options.Format == FormatCSV:
		err = f.validateCSV(ctx, refuseRow)
	case f.seeker == nil:
		return nil
	default:
		err = f.validateNDJSON(ctx, refuseRow)
	}
	if err == nil {
		_, err = f.seeker.Seek(f.startOffset, io.SeekStart)
	}
	return err
}

// validateNDJSON calls refuseLine for each invalid line that names no document, since that would withhold all later ones.
func (f *inputFile) validateNDJSON(ctx context.Context, refuseLine func(record)) error {
	denyPaths := f.options.Mapping.ListDenyPaths()
	f.hasDenyPath, f.options.isValidating = map[string]bool{}, true
	defer func() { f.options.isValidating = false }()
	err := f.readRecords(func(next record, _ error) bool {
		if scope, affectsAccess := next.getScope(); affectsAccess && scope.ID == "" && !next.isPending() {
			refuseLine(next)
		}
		for _, path := range denyPaths {
			f.hasDenyPath[path] = f.hasDenyPath[path] || slices.Contains(next.hitPaths, path)
		}
		return ctx.Err() == nil
	})
	if err == io.EOF {
		return nil
	}
	return cmp.Or(err, ctx.Err())
}

// spoolCSV validates a pipe, and replaces it by a temporary file with its bytes.
func (f *inputFile) spoolCSV(ctx context.Context, refuseRow func(record)) error {
	f.reader = io.TeeReader(f.reader, f.spool)
	if err := f.validateCSV(ctx, refuseRow); err != nil {
		if failure, isPathError := errors.AsType[*os.PathError](err); isPathError && failure.Path == f.spool.Name() {
			return newSpoolError(failure)
		}
		return err
	}
	f.reader, f.seeker = f.spool, f.spool
	return nil
}

// createSpool returns a file without a name, so that no copy of the input outlives the process.
func createSpool() (*os.File, error) {
	spool, err := os.CreateTemp("", "genswitch-import-")
	if err != nil {
		return nil, newSpoolError(err)
	}
	return spool, os.Remove(spool.Name())
}

func newSpoolError(err error) error {
	return fmt.Errorf("copy the pipe to a temporary file (TMPDIR chooses its directory): %w", err)
}

func (f *inputFile) validateCSV(ctx context.Context, refuseRow func(record)) error {
	text, decompressor, err := f.options.openText(f)
	if err != nil {
		return err
	}
	defer func() { _ = decompressor.Close() }()
	table, err := newCSVTable(text, &f.options)
	if err != nil {
		return err
	}
	if f.validation, err = table.validateRows(ctx, refuseRow); err != nil || f.options.SkipFooter {
		return err
	}
	for _, invalid := range f.validation.footer {
		invalid.outcome.Detail += "; pass --skip-footer if the file ends with a footer"
		refuseRow(invalid)
	}
	return nil
}
