package wal

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// segment is one file of the log, open for reading.
type segment struct {
	segmentHeader
	file vfs.File
	// recoveredLength is the length of the valid prefix that Open found, or 0 in a newer segment.
	recoveredLength int64
	// syncedLength is the part of that prefix whose sync is known to have succeeded.
	syncedLength int64
	// hasDamagedHeader is set only by Salvage. previousLength then includes any padding and torn tail.
	hasDamagedHeader bool
}

func (l *Log) getSegmentPath(sequence Sequence) string {
	return l.config.FS.PathJoin(l.config.Directory, formatSegmentName(sequence))
}

func (l *Log) openSegment(sequence Sequence) (*segment, error) {
	file, err := l.config.FS.Open(l.getSegmentPath(sequence))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: segment %d is missing", ErrCorrupt, sequence)
	} else if err != nil {
		return nil, err
	}
	opened := &segment{segmentHeader: segmentHeader{sequence: sequence}, file: file}
	var data [segmentHeaderBytes]byte
	if err = opened.readAt(data[:], 0); err == nil {
		opened.segmentHeader, err = decodeSegmentHeader(&data, sequence)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return opened, nil
}

// readAt fills data. A file that is too short is corrupt.
func (s *segment) readAt(data []byte, offset int64) error {
	count, err := s.file.ReadAt(data, offset)
	switch {
	case count == len(data):
		return nil
	case err == nil || errors.Is(err, io.EOF):
		return fmt.Errorf("%w: segment %d ends before offset %d", ErrCorrupt, s.sequence, offset+int64(len(data)))
	default:
		return ClassifyReadError(err)
	}
}

// ClassifyReadError adds ErrCorrupt to EIO, by which a read reports a bad sector or a checksum failure
// of the filesystem.
func ClassifyReadError(err error) error {
	if errors.Is(err, syscall.EIO) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

func (s *segment) newDamageError(offset int64) error {
	return fmt.Errorf("%w: segment %d has an invalid record at offset %d", ErrCorrupt, s.sequence, offset)
}

func (s *segment) readRecord(offset int64) ([]byte, error) {
	var data [recordHeaderBytes]byte
	if err := s.readAt(data[:], offset); err != nil {
		return nil, err
	}
	header, isValid := decodeRecordHeader(data[:], s.salt, offset)
	if !isValid {
		return nil, s.newDamageError(offset)
	}
	payload := make([]byte, header.payloadLength)
	if err := s.readAt(payload, offset+recordHeaderBytes); err != nil {
		return nil, err
	}
	if crc32.Checksum(payload, castagnoliTable) != header.payloadChecksum {
		return nil, s.newDamageError(offset)
	}
	return payload, nil
}
