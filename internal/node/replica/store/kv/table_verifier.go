package kv

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

// VerifyTables checks the checksum of every block, without the block cache. limiter counts bytes.
func (d *DB) VerifyTables(ctx context.Context, limiter *rate.Limiter) error {
	return d.readTables(ctx, limiter, func(reader *sstable.Reader) error {
		if damage := d.tableDamage.Load(); damage != nil {
			return *damage
		}
		return reader.ValidateBlockChecksums()
	})
}

// FindTableDamage reads the blocks in spans. Unlike a read through Pebble, it does not call Config.OnFatalError, since the
// recipient of a snapshot may be missing from a majority. VerifyTables reports the damage instead.
func (d *DB) FindTableDamage(ctx context.Context, spans []pebble.KeyRange) error {
	for _, span := range spans {
		err := d.readTables(ctx, rate.NewLimiter(rate.Inf, 0), func(reader *sstable.Reader) error {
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

func (d *DB) readTables(ctx context.Context, limiter *rate.Limiter, read func(*sstable.Reader) error, filters ...pebble.SSTablesOption) error {
	levels, err := d.SSTables(filters...)
	if err != nil {
		return err
	}
	options := buildOptions(d.config, d.filesystem, d.failure)
	options.EnsureDefaults()
	for _, table := range slices.Concat(levels...) {
		path := options.FS.PathJoin(d.config.Directory, fmt.Sprintf("%s.sst", table.BackingSSTNum))
		file, err := options.FS.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue // A compaction has replaced the table.
		}
		if err == nil {
			err = readTable(ctx, rateLimitedFile{file, func(byteCount int) error {
				return limiter.WaitN(ctx, min(byteCount, limiter.Burst()))
			}}, options.MakeReaderOptions(), read)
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

type rateLimitedFile struct {
	vfs.File
	waitForBudget func(byteCount int) error
}

func (f rateLimitedFile) ReadAt(data []byte, offset int64) (int, error) {
	if err := f.waitForBudget(len(data)); err != nil {
		return 0, err
	}
	return f.File.ReadAt(data, offset)
}
