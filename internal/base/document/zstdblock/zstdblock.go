// Package zstdblock decodes the compressed block of a small zstd frame that has no other (RFC 8878, 3.1.1.3).
//
// A stored text is such a frame of a few KiB, in which a general decoder spends a third of its time on tables. This one
// declines whatever is unusual or invalid, and all blocks on a processor without AVX2. The caller then uses the zstd library,
// which defines the result and reports errors. journal/decompression.md has the measurements.
package zstdblock

const (
	// MaxContentBytes is the largest content that Decode accepts.
	MaxContentBytes = 16 << 10
	// PaddingBytes is the capacity after the content that Decode may overwrite.
	PaddingBytes = 64
)
