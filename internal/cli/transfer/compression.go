// Package transfer imports files into a cluster and exports a cluster to a backup, through the
// public client. docs/import.md describes the input formats.
package transfer

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
)

// Compression is the container of a file.
type Compression string

// The values of Compression.
const (
	CompressionNone Compression = "none"
	CompressionGzip Compression = "gzip"
	CompressionZstd Compression = "zstd"
)

// Format is the syntax of an uncompressed file.
type Format string

// The values of Format.
const (
	FormatNDJSON Format = "ndjson"
	FormatCSV    Format = "csv"
)

var (
	compressionByExtension = map[string]Compression{".gz": CompressionGzip, ".gzip": CompressionGzip, ".zst": CompressionZstd, ".zstd": CompressionZstd}
	formatByExtension      = map[string]Format{".csv": FormatCSV, ".tsv": FormatCSV}
)

// ParseExtensions returns what a path such as "tickets.csv.gz" names. The default is plain NDJSON.
func ParseExtensions(path string) (Format, Compression) {
	path = strings.ToLower(path)
	compression, isCompressed := compressionByExtension[filepath.Ext(path)]
	if isCompressed {
		path = strings.TrimSuffix(path, filepath.Ext(path))
	}
	return cmp.Or(formatByExtension[filepath.Ext(path)], FormatNDJSON), cmp.Or(compression, CompressionNone)
}

func (c Compression) newReader(input io.Reader) (io.ReadCloser, error) {
	switch c {
	case CompressionGzip:
		decoder, err := gzip.NewReader(input)
		if err != nil {
			return nil, fmt.Errorf("read the gzip header: %w", err)
		}
		return decoder, nil
	case CompressionZstd:
		decoder, err := zstd.NewReader(input)
		if err != nil {
			return nil, err
		}
		return decoder.IOReadCloser(), nil
	default:
		return io.NopCloser(input), nil
	}
}

type plainWriter struct{ io.Writer }

func (plainWriter) Close() error { return nil }

// newWriter returns a writer whose Close does not close output.
func (c Compression) newWriter(output io.Writer) (io.WriteCloser, error) {
	switch c {
	case CompressionGzip:
		return gzip.NewWriter(output), nil
	case CompressionZstd:
		return zstd.NewWriter(output)
	default:
		return plainWriter{output}, nil
	}
}
