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

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/internal/node/replica/store/textfile"
)

// tableReadBytes is the size of the reads of a pass over a table. One for each block of 4 KiB would cost more than its check.
const tableReadBytes = 1 << 20

var tableBuffers = sync.Pool{New: func() any { return new([tableReadBytes]byte) }}

// VerifyTables checks the checksum of every block, without the block cache. It calls waitForBudget for each read.
func (d *DB) VerifyTables(ctx context.Context, waitForBudget func(byteCount int) error) error {
	return d.readTables(ctx, waitForBudget, func(reader *sstable.Reader) error {
		if damage := d.tableDamage.Load(); damage != nil {
			return *damage
		}
		return reader.ValidateBlockChecksums()
	})
}

// reportDamage leaves to VerifyTables what a compaction has met: no answer depends on it, and a majority may need this node.
// Pebble's event does not name the reader, but it runs on the reader's goroutine.
func (d *DB) reportDamage(info pebble.DataCorruptionInfo) {
	err := fmt.Errorf("%w: %s: %w", textfile.ErrCorrupt, info.Path, info.Details)
	if bytes.Contains(debug.Stack(), []byte("\ncreated by github.com/cockroachdb/pebble/")) {
		d.tableDamage.Store(&err)
		return
	}
	d.repairMutex.Lock()
	defer d.repairMutex.Unlock()
	if repairErr := repairTable(d.config.FS, info.Path); repairErr == nil {
		err = errors.Join(err, ErrTableRepaired)
	} else {
		d.config.Logger.Warn("cannot repair a table", "path", info.Path, "error", repairErr)
	}
	d.config.OnFatalError(err)
}

// FindTableDamage reads the blocks in spans. Unlike a read through Pebble, it does not call Config.OnFatalError, since the
// recipient of a snapshot may be missing from a majority. VerifyTables reports the damage instead.
func (d *DB) FindTableDamage(ctx context.Context, spans []pebble.KeyRange) error {
	for _, span := range spans {
		err := d.readTables(ctx, func(int) error { return nil }, func(reader *sstable.Reader) error {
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

func (d *DB) readTables(ctx context.Context, waitForBudget func(byteCount int) error, read func(*sstable.Reader) error, filters ...pebble.SSTablesOption) error {
	levels, err := d.SSTables(filters...)
	if err != nil {
		return err
	}
	options := d.buildOptions()
	options.EnsureDefaults()
	buffer := tableBuffers.Get().(*[tableReadBytes]byte)
	defer tableBuffers.Put(buffer)
	for _, table := range slices.Concat(levels...) {
		path := options.FS.PathJoin(d.config.Directory, fmt.Sprintf("%s.sst", table.BackingSSTNum))
		file, err := options.FS.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue // A compaction has replaced the table.
		}
		if err == nil {
			err = readTable(ctx, &bufferedFile{File: file, waitForBudget: waitForBudget, buffer: buffer[:0]}, options.MakeReaderOptions(), read)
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
