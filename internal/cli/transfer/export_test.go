package transfer

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var feedLines = []string{`{"op":"put","org":"a","id":"1","version":1,"body":"text"}`, `{"op":"delete","org":"a","id":"2","version":5}`}

func serveFeed(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Query().Get("after") == "" {
		_, _ = fmt.Fprintf(writer, `{"changes":[%s],"next":"1","caught_up":false}`, feedLines[0])
	} else {
		_, _ = fmt.Fprintf(writer, `{"changes":[%s],"next":"2","caught_up":true}`, feedLines[1])
	}
}

func TestEveryTruncationOfBackupIsDetectedBeforeAnyWrite(t *testing.T) {
	for _, compression := range []Compression{CompressionNone, CompressionGzip, CompressionZstd} {
		var backup bytes.Buffer
		_, err := Export(t.Context(), startMockRouter(t, serveFeed), &backup, ExportOptions{Compression: compression})
		require.NoError(t, err)
		mock := startMockBulk(t)
		options := newImportOptions(t, FormatNDJSON)
		options.Org, options.Compression = "", compression
		// The last byte of a plain backup is an optional newline.
		for length := range backup.Len() - 1 {
			summary, err := importReader(t.Context(), mock.api, bytes.NewReader(backup.Bytes()[:length]), options)
			if err == nil || len(mock.lines) > 0 {
				t.Fatalf("%s, %d of %d bytes: summary is %+v with error %v", compression, length, backup.Len(), summary, err)
			}
		}
		_, err = importReader(t.Context(), mock.api, &backup, options)
		if require.NoError(t, err); !slices.Equal(mock.lines, feedLines) {
			t.Errorf("%s: restored %q", compression, mock.lines)
		}
	}
}

func TestCanceledImportStopsVerifyingItsBackup(t *testing.T) {
	var backup bytes.Buffer
	_, err := Export(t.Context(), startMockRouter(t, serveFeed), &backup, ExportOptions{})
	require.NoError(t, err)
	// A verification that reaches the end reports the truncation instead.
	withoutTrailer, _, _ := strings.Cut(backup.String(), trailerPrefix)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = importReader(ctx, startMockBulk(t).api, strings.NewReader(withoutTrailer), newImportOptions(t, FormatNDJSON))
	require.ErrorIs(t, err, context.Canceled)
}

func TestBackupChecksumIgnoresOnlyLineEndings(t *testing.T) {
	var output strings.Builder
	_, err := Export(t.Context(), startMockRouter(t, serveFeed), &output, ExportOptions{})
	require.NoError(t, err)
	backup, options := output.String(), newImportOptions(t, FormatNDJSON)
	options.Org = ""
	requireLines(t, options, strings.ReplaceAll(backup+backup, "\n", "\r\n"), slices.Concat(feedLines, feedLines)...)
	withoutTrailer, _, _ := strings.Cut(backup, trailerPrefix)
	for input, expected := range map[string]string{
		strings.Replace(backup, "text", "test", 1):           "damaged",
		strings.Replace(backup, `backup":1`, `backup":2`, 1): "format version 1",
		withoutTrailer:          "truncated",
		withoutTrailer + backup: "truncated",
	} {
		// A MultiReader cannot seek, like a pipe.
		_, err := importReader(t.Context(), startMockBulk(t).api, io.MultiReader(strings.NewReader(input)), options)
		requireErrorText(t, err, expected)
	}
}

func TestFailedExportKeepsEarlierBackup(t *testing.T) {
	api := startMockRouter(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Get("after") != "" {
			writer.WriteHeader(http.StatusUnauthorized)
			return
		}
		serveFeed(writer, request)
	})
	path := filepath.Join(t.TempDir(), "backup.ndjson")
	require.NoError(t, os.WriteFile(path, []byte("earlier"), 0o600))
	_, err := ExportFile(t.Context(), api, path, ExportOptions{})
	requireErrorText(t, err, "401")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	if entries, _ := os.ReadDir(filepath.Dir(path)); string(content) != "earlier" || len(entries) != 1 {
		t.Errorf("the file has %q, and the directory %v", content, entries)
	}
}
