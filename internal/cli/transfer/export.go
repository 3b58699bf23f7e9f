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
	"golang.org/x/sync/semaphore"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/backup"
	"github.com/genswitch/genswitch/internal/base/statefile"
)

// ExportOptions select what Export writes.
type ExportOptions struct {
	// Org is empty for the whole cluster.
	Org string
	// After is the Position of an earlier export, for an incremental one.
	After       string
	Compression Compression
	// Concurrency limits the partitions that are read at once.
	Concurrency int
	// CatchUpTimeout is the least time that a section of the cut gets for the writes that arrive during the export, if its snapshots are lost.
	CatchUpTimeout time.Duration
	// OnProgress, if not nil, is called after each page.
	OnProgress func(ExportSummary)
}

// ExportSummary describes a backup.
type ExportSummary struct {
	ChangeCount int64 `json:"change_count"`
	// ByteCount is the size of the changes before compression.
	ByteCount int64 `json:"byte_count"`
	// Position is set at the end. It names the cut and its cluster.
	Position string `json:"position"`
}

// Export writes a backup to output. After an error, the backup has no trailer.
func Export(ctx context.Context, api *client.Client, output io.Writer, options ExportOptions) (summary ExportSummary, err error) {
	options.Concurrency = max(options.Concurrency, 1)
	reader := &cutReader{api: api, options: options, limiter: newConcurrencyLimiter(api, options.Concurrency), pageSlots: semaphore.NewWeighted(int64(options.Concurrency))}
	cut, err := retryCutRequest(ctx, reader.limiter, false, func(ctx context.Context) (*client.Cut, error) {
		return api.BeginCut(ctx, options.Org, client.BeginCutRequest{After: options.After})
	})
	if err != nil {
		return summary, err
	}
	compressor, err := options.Compression.newWriter(interruptibleWriter{ctx, output})
	if err != nil {
		return summary, err
	}
	defer func() { err = errors.Join(err, compressor.Close()) }()
	writer, err := backup.NewWriter(compressor, backup.Header{ClusterID: cut.ClusterID, CutID: cut.CutID, ParentCutID: cut.ParentCutID, Org: options.Org})
	if err != nil {
		return summary, err
	}
	reader.writeLines = func(page *client.CutPage) error {
		for _, line := range page.Lines {
			if err := writer.WriteLine(line); err != nil {
				return err
			}
			summary.ChangeCount, summary.ByteCount = summary.ChangeCount+1, summary.ByteCount+int64(len(line)+1)
		}
		if options.OnProgress != nil && len(page.Lines) > 0 {
			options.OnProgress(summary)
		}
		return nil
	}
	if err := reader.readCut(ctx, cut); err != nil {
		return summary, err
	}
	manifest, err := writer.WriteTrailer()
	summary.Position = manifest.Position
	return summary, err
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
