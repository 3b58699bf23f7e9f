package generation

import (
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

type failingRemovalFS struct {
	vfs.FS
	isFailing atomic.Bool
}

func (f *failingRemovalFS) Remove(path string) error {
	if f.isFailing.Load() {
		return syscall.EIO
	}
	return f.FS.Remove(path)
}

func TestFailedRemovalOfUnusedSegmentFileIsRetried(t *testing.T) {
	const content = "erased content"
	reopenWithFile := func(name string) func(*fixture) {
		return func(f *fixture) {
			require.NoError(f, os.WriteFile(filepath.Join(f.index.files.directory, name), []byte(content), 0o600))
			f.reopenGeneration(false)
			f.waitUntilBuilt()
		}
	}
	for name, createUnusedFile := range map[string]func(*fixture){
		"incomplete file": reopenWithFile("00000000000000ff.seg.tmp"),
		"damaged file":    reopenWithFile("00000000000000ff.seg"),
		"failed write": func(f *fixture) {
			_, err := f.index.files.writeFile(func(output io.Writer) error {
				_, err := io.WriteString(output, content)
				require.NoError(f, err)
				return syscall.EIO
			})
			require.ErrorIs(f, err, syscall.EIO)
		},
	} {
		t.Run(name, func(t *testing.T) {
			filesystem := &failingRemovalFS{FS: vfs.Default}
			f := newFixtureWithFilesystem(t, filesystem)
			f.buildSmallGeneration()
			filesystem.isFailing.Store(true)
			createUnusedFile(f)
			ix := f.index
			sweepCount := 0
			expireSweepInterval := func() {
				ix.mutex.Lock()
				defer ix.mutex.Unlock()
				if !ix.isPersisting && !ix.sweepTime.IsZero() {
					ix.sweepTime = time.Time{}
					sweepCount++
				}
			}
			f.waitUntil("several retries have failed", func() bool {
				expireSweepInterval()
				return sweepCount > 3
			})
			require.True(t, f.hasFileWith(content))

			filesystem.isFailing.Store(false)
			f.waitUntil("the unused file is deleted", func() bool {
				expireSweepInterval()
				return !f.hasFileWith(content)
			})
			require.NotEmpty(t, f.listFiles())
			f.requireIndexEqualsStore()
		})
	}
}
