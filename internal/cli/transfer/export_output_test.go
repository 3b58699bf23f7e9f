package transfer

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExportWritesThroughSymbolicLink(t *testing.T) {
	directory := t.TempDir()
	link, target := filepath.Join(directory, "latest.ndjson"), filepath.Join("volume", "backup.ndjson")
	require.NoError(t, os.Symlink(target, link))
	_, err := ExportFile(t.Context(), startMockRouter(t, serveCut), link, ExportOptions{})
	require.ErrorIs(t, err, os.ErrNotExist)
	require.NoError(t, os.Mkdir(filepath.Join(directory, "volume"), 0o700))
	// The first export creates the target, and the second replaces it.
	for _, org := range []string{"first", "second"} {
		_, err := ExportFile(t.Context(), startMockRouter(t, serveCut), link, ExportOptions{Org: org})
		require.NoError(t, err)
		content, err := os.ReadFile(filepath.Join(directory, target))
		require.NoError(t, err)
		require.Contains(t, string(content), org)
	}
}

func TestCanceledExportAbandonsBlockedOutput(t *testing.T) {
	for _, compression := range []Compression{CompressionNone, CompressionGzip, CompressionZstd} {
		reader, writer := io.Pipe()
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			_, _ = reader.Read(make([]byte, 1))
			cancel()
		}()
		_, err := Export(ctx, startMockRouter(t, serveCut), writer, ExportOptions{Compression: compression})
		require.ErrorIs(t, err, context.Canceled)
		require.NoError(t, reader.Close())
	}
}
