package wal

import (
	"bytes"
	"errors"
	"hash/crc32"
	"io"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/internal/base/statefile"
)

// RewriteRecords lets edit modify the payload of each intact record of a closed log, which may be corrupt. It also clears the
// remains of interrupted writes. Damaged bytes and all locations stay as they are. Each segment is replaced atomically.
func RewriteRecords(filesystem vfs.FS, directory string, edit func(payload []byte)) error {
	l := &Log{config: Config{FS: filesystem, Directory: directory}}
	names, err := filesystem.List(directory)
	for _, name := range names {
		if sequence, isSegment := parseSegmentName(name); isSegment {
			err = errors.Join(err, l.rewriteSegment(sequence, edit))
		}
	}
	return err
}

func (l *Log) rewriteSegment(sequence Sequence, edit func(payload []byte)) error {
	opened, err := l.openDamagedSegment(sequence)
	if err != nil {
		return err
	}
	original, err := io.ReadAll(io.NewSectionReader(opened.file, 0, math.MaxInt64))
	if err := errors.Join(err, opened.file.Close()); err != nil {
		return err
	}
	data, end := bytes.Clone(original), int64(segmentHeaderBytes)
	for offset := end; offset < int64(len(data)); offset = max(offset+1, end) {
		if header, payload, isValid := opened.parseRecord(data, offset); isValid {
			edit(payload)
			header.payloadChecksum = crc32.Checksum(payload, castagnoliTable)
			header.encode((*[recordHeaderBytes]byte)(data[offset:]), opened.salt, offset)
			end = offset + recordHeaderBytes + int64(len(payload))
		}
	}
	if opened.isInterruptedWrite(data, end) {
		clear(data[end:])
	}
	if bytes.Equal(data, original) {
		return nil
	}
	return statefile.ReplaceFile(l.config.FS, l.getSegmentPath(sequence), data)
}
