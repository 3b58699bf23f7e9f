package kv

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/internal/node/replica/store/textfile"
)

// tableReadBytes is the size of the reads of a pass over a table. One for each block of 4 KiB would cost more than its check.
const tableReadBytes = 1 << 20

// damagedCompactionDelay separates the attempts of a compaction that meets damage, which Pebble repeats without a pause.
const damagedCompactionDelay = time.Second

var tableBuffers = sync.Pool{New: func() any { return new([tableReadBytes]byte) }}

// VerifyTables checks the checksum of every block, without the block cache. It calls waitForBudget for each read.
// It repairs what it can, and gives each table a parity file.
func (d *DB) VerifyTables(ctx context.Context, waitForBudget func(byteCount int) error) error {
	return d.readTables(ctx, waitForBudget, func(path string, reader *sstable.Reader) error {
		if damage := d.tableDamage.Load(); damage != nil {
			return *damage
		}
		if err := reader.ValidateBlockChecksums(); err != nil {
			return err
		}
		if err := d.filesystem.parities.restoreParity(path); err != nil {
			d.config.Logger.Warn("cannot write the parity of a table", "path", path, "error", err)
		}
		return nil
	})
}

// reportDamage stops the member only for a request's read. Pebble repeats a compaction, and VerifyTables reports what stays damaged:
// no answer depends on it, and a majority may need this node. Pebble's event does not name the reader, but it runs on its goroutine.
func (d *DB) reportDamage(info pebble.DataCorruptionInfo) {
	err, isRepaired := fmt.Errorf("%w: %s: %w", textfile.ErrCorrupt, info.Path, info.Details), d.filesystem.parities.tryRepair(info.Path)
	switch isBackground := bytes.Contains(debug.Stack(), []byte("\ncreated by github.com/cockroachdb/pebble/")); {
	case !isBackground && isRepaired:
		d.config.OnFatalError(errors.Join(err, ErrTableRepaired))
	case !isBackground:
		d.config.OnFatalError(err)
	case !isRepaired:
		d.tableDamage.Store(&err)
		time.Sleep(damagedCompactionDelay)
	}
}

// FindTableDamage reads the blocks in spans. Unlike a read through Pebble, it does not call Config.OnFatalError, since the
// recipient of a snapshot may be missing from a majority. VerifyTables reports the damage instead.
func (d *DB) FindTableDamage(ctx context.Context, spans []pebble.KeyRange) error {
	for _, span := range spans {
		err := d.readTables(ctx, func(int) error { return nil }, func(_ string, reader *sstable.Reader) error {
			iterator, err := reader.NewPointIter(ctx, sstable.IterOptions{
				Upper: span.End, ReaderProvider: sstable.MakeTrivialReaderProvider(reader), BlobContext: sstable.DebugHandlesBlobContext,
			})
			if err != nil {
				return err
			}
			for pair := iterator.SeekGE(span.Start, 0); pair != nil; {
				pair = iterator.Next()
			}
			return iterator.Close()
		}, pebble.WithKeyRangeFilter(span.Start, span.End))
		if IsCorruption(err) {
			d.tableDamage.Store(&err)
			return err
		}
	}
	return nil
}

func (d *DB) readTables(ctx context.Context, waitForBudget func(byteCount int) error, read func(path string, reader *sstable.Reader) error, filters ...pebble.SSTablesOption) error {
	levels, err := d.database.SSTables(filters...)
	if err != nil {
		return err
	}
	options := d.buildOptions()
	options.EnsureDefaults()
	buffer := tableBuffers.Get().(*[tableReadBytes]byte)
	defer tableBuffers.Put(buffer)
	for _, table := range slices.Concat(levels...) {
		path := options.FS.PathJoin(d.config.Directory, fmt.Sprintf("%s.sst", table.BackingSSTNum))
		readOnce := func() error {
			file, err := options.FS.Open(path)
			if errors.Is(err, fs.ErrNotExist) {
				return nil // A compaction has replaced the table.
			} else if err != nil {
				return err
			}
			buffered := &bufferedFile{File: file, waitForBudget: waitForBudget, buffer: buffer[:0]}
			return readTable(ctx, buffered, options.MakeReaderOptions(), func(reader *sstable.Reader) error { return read(path, reader) })
		}
		if err = readOnce(); pebble.IsCorruptionError(err) && d.filesystem.parities.tryRepair(path) {
			err = readOnce()
		}
		if err != nil {
			return fmt.Errorf("verify table %s: %w", path, err)
		}
	}
	return nil
}

// readTable closes file.
func readTable(ctx context.Context, file vfs.File, options sstable.ReaderOptions, read func(*sstable.Reader) error) error {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(ctx, readable, options)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	return errors.Join(read(reader), reader.Close())
}

// bufferedFile serves reads at increasing offsets from few large ones.
type bufferedFile struct {
	vfs.File
	waitForBudget func(byteCount int) error
	buffer        []byte
	bufferOffset  int64
	// previousEnd is the offset after the last read.
	previousEnd int64
}

func (f *bufferedFile) ReadAt(data []byte, offset int64) (int, error) {
	isSequential := offset == f.previousEnd
	f.previousEnd = offset + int64(len(data))
	if offset >= f.bufferOffset && f.previousEnd <= f.bufferOffset+int64(len(f.buffer)) {
		return copy(data, f.buffer[offset-f.bufferOffset:]), nil
	}
	if !isSequential || len(data) > cap(f.buffer) {
		return f.readWithinBudget(data, offset)
	}
	count, err := f.readWithinBudget(f.buffer[:cap(f.buffer)], offset)
	if f.buffer, f.bufferOffset = f.buffer[:count], offset; count >= len(data) && errors.Is(err, io.EOF) {
		err = nil
	}
	return copy(data, f.buffer), err
}

// readWithinBudget waits after the read, which may end early with the file.
func (f *bufferedFile) readWithinBudget(data []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(data, offset)
	return count, cmp.Or(f.waitForBudget(count), err)
}
