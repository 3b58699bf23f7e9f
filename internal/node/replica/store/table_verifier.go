package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

// VerifyTables checks the checksum of every block, without the block cache.
func (s *Store) VerifyTables(ctx context.Context) error {
	levels, err := s.db.SSTables()
	if err != nil {
		return err
	}
	options := buildOptions(s.config, s.texts, s.failure)
	options.EnsureDefaults()
	limiter := rate.NewLimiter(verifiedBytesPerSecond, verifiedBatchBytes)
	for _, table := range slices.Concat(levels...) {
		path := options.FS.PathJoin(s.config.Directory, fmt.Sprintf("%s.sst", table.BackingSSTNum))
		file, err := options.FS.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue // A compaction has replaced the table.
		}
		if err == nil {
			err = verifyTable(ctx, rateLimitedFile{file, func(byteCount int) error {
				return limiter.WaitN(ctx, min(byteCount, verifiedBatchBytes))
			}}, options.MakeReaderOptions())
		}
		if err != nil {
			return fmt.Errorf("verify table %s: %w", path, err)
		}
	}
	return nil
}

// verifyTable closes file.
func verifyTable(ctx context.Context, file vfs.File, options sstable.ReaderOptions) error {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(ctx, readable, options)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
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
