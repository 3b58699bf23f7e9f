package blockcache

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/zeebo/xxh3"
)

// A file is its content, a checksum for each checksumSpan bytes of that, and a footer. docs/development/formats/segment.md specifies it.
const (
	checksumSpan = 4096
	checksumSize = 4
	// footerSize is that of the content's size, and of a hash of the checksums and that size.
	footerSize = 16
)

// ErrDamaged means that the bytes of a file are not those that were written.
var ErrDamaged = errors.New("the file is damaged")

func computeChecksum(span []byte) uint32 { return uint32(xxh3.Hash(span)) }

// Writer writes a file that a Cache can open.
type Writer struct {
	output    io.Writer
	size      int
	checksums []byte
	// partialSpan is the content after the last complete span.
	partialSpan []byte
}

// NewWriter returns a writer that passes the content to output unbuffered.
func NewWriter(output io.Writer) *Writer { return &Writer{output: output} }

// Write appends data to the content.
func (w *Writer) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		span := rest[:min(len(rest), checksumSpan-len(w.partialSpan))]
		if rest = rest[len(span):]; len(span) < checksumSpan {
			w.partialSpan = append(w.partialSpan, span...)
			span = w.partialSpan
		}
		if len(span) == checksumSpan {
			w.addChecksum(span)
		}
	}
	w.size += len(data)
	return w.output.Write(data)
}

func (w *Writer) addChecksum(span []byte) {
	w.checksums, w.partialSpan = binary.LittleEndian.AppendUint32(w.checksums, computeChecksum(span)), w.partialSpan[:0]
}

// Finish writes the checksums and the footer.
func (w *Writer) Finish() error {
	if len(w.partialSpan) > 0 {
		w.addChecksum(w.partialSpan)
	}
	trailer := binary.LittleEndian.AppendUint64(w.checksums, uint64(w.size))
	_, err := w.output.Write(binary.LittleEndian.AppendUint64(trailer, xxh3.Hash(trailer)))
	return err
}

// checksumTable holds the checksums of a file's content.
type checksumTable []byte

// readTrailer returns the verified checksums of a file of fileSize bytes, and the size of its content.
func readTrailer(file io.ReaderAt, fileSize int64) (checksums checksumTable, contentSize int, err error) {
	if fileSize < footerSize {
		return nil, 0, fmt.Errorf("%w: no footer: fileSize=%d", ErrDamaged, fileSize)
	}
	var footer [footerSize]byte
	if _, err := file.ReadAt(footer[:], fileSize-footerSize); err != nil {
		return nil, 0, err
	}
	size := binary.LittleEndian.Uint64(footer[:])
	if size > uint64(fileSize) || size+(size+checksumSpan-1)/checksumSpan*checksumSize+footerSize != uint64(fileSize) {
		return nil, 0, fmt.Errorf("%w: contentSize=%d does not match fileSize=%d", ErrDamaged, size, fileSize)
	}
	hashed := make([]byte, uint64(fileSize)-size-footerSize/2)
	if _, err := file.ReadAt(hashed, int64(size)); err != nil {
		return nil, 0, err
	}
	if actual, expected := xxh3.Hash(hashed), binary.LittleEndian.Uint64(footer[footerSize/2:]); actual != expected {
		return nil, 0, fmt.Errorf("%w: trailer checksum=%016x, expected %016x", ErrDamaged, actual, expected)
	}
	return hashed[:len(hashed)-footerSize/2], int(size), nil
}

// verifySpans checks data, which is whole spans of the content from offset on.
func (t checksumTable) verifySpans(data []byte, offset int) error {
	for span := range slices.Chunk(data, checksumSpan) {
		if actual, expected := computeChecksum(span), binary.LittleEndian.Uint32(t[offset/checksumSpan*checksumSize:]); actual != expected {
			return fmt.Errorf("%w: block checksum=%08x at offset=%d, expected %08x", ErrDamaged, actual, offset, expected)
		}
		offset += checksumSpan
	}
	return nil
}

// VerifyContent returns the content of a whole file that is in memory, or ErrDamaged.
func VerifyContent(file []byte) ([]byte, error) {
	checksums, size, err := readTrailer(bytes.NewReader(file), int64(len(file)))
	if err == nil {
		err = checksums.verifySpans(file[:size], 0)
	}
	if err != nil {
		return nil, err
	}
	return file[:size:size], nil
}
