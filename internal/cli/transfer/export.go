package transfer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/statefile"
)

// bufferedPageCount lets the cluster produce a page while earlier ones are compressed.
const bufferedPageCount = 2

// DefaultCatchUpTimeout is the default of ExportOptions.CatchUpTimeout.
const DefaultCatchUpTimeout = time.Minute

// ExportOptions select what Export writes.
type ExportOptions struct {
	// Org is empty for the whole cluster.
	Org string
	// After is the Position of an earlier export, for an incremental one.
	After       string
	Compression Compression
	// Concurrency limits the shards of the feed that are read at once. One organization is one shard.
	Concurrency int
	// CatchUpTimeout is the least time that a shard gets for the writes that arrive during the export, if its snapshots are lost.
	CatchUpTimeout time.Duration
	// OnProgress, if not nil, is called after each page.
	OnProgress func(ExportSummary)
}

// ExportSummary describes a backup.
type ExportSummary struct {
	ChangeCount int64 `json:"change_count"`
	// ByteCount is the size of the changes before compression.
	ByteCount int64 `json:"byte_count"`
	// Position is set at the end. Every change up to it is in the backup, or superseded in it.
	Position string `json:"position"`
}

// Export writes a backup to output. After an error, the backup has no trailer.
func Export(ctx context.Context, api *client.Client, output io.Writer, options ExportOptions) (summary ExportSummary, err error) {
	cursors, err := planCursors(ctx, api, options)
	if err != nil {
		return summary, err
	}
	compressor, err := options.Compression.newWriter(interruptibleWriter{ctx, output})
	if err != nil {
		return summary, err
	}
	defer func() { err = errors.Join(err, compressor.Close()) }()
	if err := writeJSONLine(compressor, backupHeader{backupVersion, options.Org, options.After}); err != nil {
		return summary, err
	}
	var digest lineDigest
	var position string
	pages := make(chan *feedPage, bufferedPageCount)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		defer close(pages)
		position, err = readFeed(ctx, api, cursors, cmp.Or(options.CatchUpTimeout, DefaultCatchUpTimeout), pages)
		return err
	})
	group.Go(func() error {
		var lines bytes.Buffer
		for page := range pages {
			lines.Reset()
			for _, change := range page.Changes {
				digest.addLine(change)
				lines.Write(change)
				lines.WriteByte('\n')
			}
			if _, err := compressor.Write(lines.Bytes()); err != nil {
				return err
			}
			summary.ChangeCount, summary.ByteCount = digest.lineCount, summary.ByteCount+int64(lines.Len())
			if options.OnProgress != nil {
				options.OnProgress(summary)
			}
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return summary, err
	}
	summary.Position = position
	return summary, writeJSONLine(compressor, backupTrailer{digest.lineCount, digest.formatChecksum(), summary.Position})
}

// interruptibleWriter abandons a blocked write when ctx ends.
type interruptibleWriter struct {
	ctx    context.Context
	output io.Writer
}

func (w interruptibleWriter) Write(data []byte) (int, error) {
	if err := w.ctx.Err(); err != nil {
		return 0, err
	}
	var count int
	done, data := make(chan error, 1), bytes.Clone(data)
	go func() {
		var err error
		count, err = w.output.Write(data)
		done <- err
	}()
	select {
	case err := <-done:
		return count, err
	case <-w.ctx.Done():
		return 0, w.ctx.Err()
	}
}

// resolveLinks returns the file that a write to path would reach, which need not exist.
func resolveLinks(path string) (string, error) {
	resolved, err := filepath.EvalSymlinks(path)
	if !errors.Is(err, os.ErrNotExist) {
		return resolved, err
	}
	directory, name := filepath.Split(path)
	if directory, err = filepath.EvalSymlinks(cmp.Or(directory, ".")); err != nil {
		return "", err
	}
	target, err := os.Readlink(path)
	if err != nil {
		return filepath.Join(directory, name), nil
	}
	if !filepath.IsAbs(target) {
		// filepath.Join would cancel a ".." in target against a link.
		target = directory + string(filepath.Separator) + target
	}
	return resolveLinks(target)
}

// ExportFile replaces path, or the target of that symbolic link, with a complete, durable backup that only its owner can read. After an
// error, path is unchanged.
func ExportFile(ctx context.Context, api *client.Client, path string, options ExportOptions) (ExportSummary, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return ExportSummary{}, fmt.Errorf("%s is not a regular file; use - to write to standard output", path)
	}
	path, err := resolveLinks(path)
	if err != nil {
		return ExportSummary{}, err
	}
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*.tmp")
	if err != nil {
		return ExportSummary{}, err
	}
	summary, err := Export(ctx, api, file, options)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return summary, errors.Join(err, os.Remove(file.Name()))
	}
	return summary, statefile.SyncDirectory(vfs.Default, filepath.Dir(path))
}
