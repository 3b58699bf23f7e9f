package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"

	"github.com/genswitch/genswitch/internal/base/backup"
)

// RestoreInput has one backup, or several that were concatenated.
type RestoreInput struct {
	Path string
	// Stream, if set, is read instead of Path. Like a named pipe, it can be read only once.
	Stream      io.Reader
	Compression Compression
}

// verifyInputs returns the manifests of each input. It reads no pipe, whose backups the commit verifies instead.
func (r *restorer) verifyInputs(ctx context.Context, inputs []RestoreInput) ([][]backup.Manifest, error) {
	isFile := make([]bool, len(inputs))
	for i, input := range inputs {
		if input.Stream != nil {
			continue
		}
		info, err := os.Stat(input.Path)
		if err != nil {
			return nil, err
		}
		isFile[i] = info.Mode().IsRegular() || info.IsDir() // The read of a directory names the mistake.
		r.progress.TotalBytes += info.Size()
	}
	r.progress.Step = "verifying"
	manifests := make([][]backup.Manifest, len(inputs))
	var previous *backup.Manifest
	for i, input := range inputs {
		if !isFile[i] {
			previous, r.progress.TotalBytes = nil, 0
			continue
		}
		err := r.readInput(ctx, input, func(reader *backup.Reader) (err error) {
			for err == nil {
				var header backup.Header
				if header, err = reader.ReadHeader(); errors.Is(err, io.EOF) {
					return nil
				} else if err == nil {
					if i == 0 && previous == nil {
						r.Org = cmp.Or(r.Org, header.Org)
					}
					err = verifyNextBackup(reader, previous)
				}
				// Without Org, the scope of a chain that starts in a pipe is still unknown.
				if err == nil && (isFile[0] || r.Org != "") {
					err = backup.VerifyScope(header.Org, r.Org)
				}
				manifests[i], previous = append(manifests[i], reader.GetManifest()), new(reader.GetManifest())
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return manifests, nil
}

// verifyNextBackup reads the rest of a backup. previous may be nil.
func verifyNextBackup(reader *backup.Reader, previous *backup.Manifest) error {
	if err := skipBackup(reader); err != nil || previous == nil {
		return err
	}
	if err := backup.VerifyIncrement(*previous, reader.GetManifest()); err != nil {
		return fmt.Errorf("the backup does not continue the previous one: %w", err)
	}
	return nil
}

func skipBackup(reader *backup.Reader) error {
	for {
		if _, err := reader.ReadLine(); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// countBackupsUntil returns the number of backups up to the last one with position, or 0. It looks no further than the first pipe.
func countBackupsUntil(manifests [][]backup.Manifest, position string) (matchingCount int) {
	var count int
	for i := 0; i < len(manifests) && manifests[i] != nil; i++ {
		for _, manifest := range manifests[i] {
			if count++; manifest.Position == position {
				matchingCount = count
			}
		}
	}
	return matchingCount
}

// readInput adds the input's path to the error of read.
func (r *restorer) readInput(ctx context.Context, input RestoreInput, read func(*backup.Reader) error) error {
	source := input.Stream
	if source == nil {
		file, err := os.Open(input.Path)
		if err != nil {
			return err
		}
		defer func() { _ = file.Close() }() // It was only read.
		source = file
	}
	counted := &restoreSource{ctx: ctx, source: source}
	decompressed, err := input.Compression.newReader(counted)
	if err == nil {
		err = read(backup.NewReader(&progressReader{r, decompressed, counted}))
		_ = decompressed.Close() // It repeats the error of a read.
	}
	if err != nil {
		return fmt.Errorf("%s: %w", input.Path, err)
	}
	return nil
}

// restoreSource ends with ctx. A decompressor may read it in another goroutine.
type restoreSource struct {
	ctx             context.Context
	source          io.Reader
	unreportedBytes atomic.Int64
}

func (s *restoreSource) Read(buffer []byte) (int, error) {
	if err := s.ctx.Err(); err != nil {
		return 0, err
	}
	byteCount, err := s.source.Read(buffer)
	s.unreportedBytes.Add(int64(byteCount))
	return byteCount, err
}

// progressReader reports the progress of source with each read of decompressed.
type progressReader struct {
	restorer     *restorer
	decompressed io.Reader
	source       *restoreSource
}

func (p *progressReader) Read(buffer []byte) (int, error) {
	p.restorer.progress.ReadBytes += p.source.unreportedBytes.Swap(0)
	p.restorer.reportStep(p.restorer.progress.Step)
	return p.decompressed.Read(buffer)
}
