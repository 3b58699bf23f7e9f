package wal

import (
	"errors"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/internal/base/statefile"
)

// Visitor receives the records of all complete appends, in order. It must not retain payload.
type Visitor func(location Location, payload []byte) error

// openSegments opens the segments that the newest one requires, and deletes older ones.
func (l *Log) openSegments(openSegment func(Sequence) (*segment, error)) error {
	names, err := l.config.FS.List(l.config.Directory)
	if err != nil {
		return err
	}
	var sequences []Sequence
	for _, name := range names {
		if sequence, isSegment := parseSegmentName(name); isSegment {
			sequences = append(sequences, sequence)
		}
	}
	if len(sequences) == 0 {
		return nil
	}
	// A killed process may have left the newest name unsynced.
	if err := statefile.SyncDirectory(l.config.FS, l.config.Directory); err != nil {
		return err
	}
	for sequence := slices.Max(sequences); sequence >= l.firstSequence; sequence-- {
		opened, err := openSegment(sequence)
		if err != nil {
			return err
		}
		l.segments = slices.Insert(l.segments, 0, opened)
		l.firstSequence = max(l.firstSequence, opened.firstSequence)
	}
	for _, sequence := range sequences {
		if sequence < l.firstSequence && !l.isReadOnly {
			if err := l.config.FS.Remove(l.getSegmentPath(sequence)); err != nil {
				return err
			}
		}
	}
	return nil
}

// replaySegments visits all records, and makes the valid prefix of the last segment durable.
func (l *Log) replaySegments(visit Visitor) error {
	var data []byte
	for i, current := range l.segments {
		var err error
		if data, err = l.readSegment(i, data); err != nil {
			return err
		}
		length, isLast := int64(len(data)), i == len(l.segments)-1
		invalidOffset, err := current.visitRecords(data, visit)
		if err != nil {
			return err
		}
		if current.recoveredLength < length && (!isLast || current.wasSyncedPast(data, invalidOffset)) {
			return current.newDamageError(invalidOffset)
		}
		if isLast {
			return l.rewriteLastBatch(current, data)
		}
	}
	return nil
}

// readSegment reuses buffer. It omits the torn tail of any segment but the last.
func (l *Log) readSegment(index int, buffer []byte) ([]byte, error) {
	current := l.segments[index]
	info, err := current.file.Stat()
	if err != nil {
		return nil, err
	}
	length := info.Size()
	if index < len(l.segments)-1 {
		length = l.segments[index+1].previousLength
	}
	if length > info.Size() || length < segmentHeaderBytes {
		return nil, current.newDamageError(info.Size())
	}
	data := slices.Grow(buffer[:0], int(length))[:length]
	return data, current.readAt(data, 0)
}

func (s *segment) parseRecord(data []byte, offset int64) (header recordHeader, payload []byte, isValid bool) {
	header, isValid = decodeRecordHeader(data[offset:], s.salt, offset)
	end := offset + recordHeaderBytes + int64(header.payloadLength)
	if !isValid || end > int64(len(data)) {
		return header, nil, false
	}
	payload = data[offset+recordHeaderBytes : end]
	return header, payload, crc32.Checksum(payload, castagnoliTable) == header.payloadChecksum
}

// rewriteLastBatch makes the recovered part of last durable. A sync alone would not: after a failed
// one, Linux keeps the unwritten pages readable but clean.
func (l *Log) rewriteLastBatch(last *segment, data []byte) error {
	file, err := l.config.FS.OpenReadWrite(l.getSegmentPath(last.sequence), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data[last.syncedLength:last.recoveredLength], last.syncedLength)
	return errors.Join(err, file.Sync(), file.Close())
}

// visitRecords sets recoveredLength to the end of the last complete append in data, and returns the
// first offset that holds no valid record.
func (s *segment) visitRecords(data []byte, visit Visitor) (invalidOffset int64, err error) {
	type parsedRecord struct {
		offset  int64
		payload []byte
	}
	var records []parsedRecord
	s.recoveredLength, s.syncedLength = segmentHeaderBytes, segmentHeaderBytes
	for offset := s.recoveredLength; ; {
		header, payload, isValid := s.parseRecord(data, offset)
		if !isValid {
			return offset, nil
		}
		end := offset + recordHeaderBytes + int64(len(payload))
		records = append(records, parsedRecord{offset, payload})
		offset = end
		if !header.endsAppend {
			continue
		}
		for _, record := range records {
			if err := visit(Location{s.sequence, record.offset}, record.payload); err != nil {
				return 0, err
			}
		}
		records, s.recoveredLength, s.syncedLength = records[:0], end, header.syncedLength
	}
}

// wasSyncedPast reports whether a later record proves that the byte at invalidOffset had been
// synced. If so, the damage is not a torn write.
func (s *segment) wasSyncedPast(data []byte, invalidOffset int64) bool {
	for offset := invalidOffset + 1; offset < int64(len(data)); offset++ {
		if header, isValid := decodeRecordHeader(data[offset:], s.salt, offset); isValid && header.syncedLength > invalidOffset {
			return true
		}
	}
	return false
}
