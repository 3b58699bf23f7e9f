package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Salvage visits every intact record of a log that may be corrupt, and returns the end of the last one, of whose Salt
// only the low 32 bits are reliable. It calls onSkip for a single damaged record, and onGap where more than one may be missing.
func Salvage(filesystem vfs.FS, directory string, visit Visitor, onSkip, onGap func()) (end Position, err error) {
	return (&Log{config: Config{FS: filesystem, Directory: directory}, firstSequence: 1}).salvageRecords(visit, onSkip, onGap)
}

// ReadRecords visits every intact record of a log that may be corrupt or running, and changes no file.
func ReadRecords(filesystem vfs.FS, directory string, visit Visitor) error {
	_, err := (&Log{config: Config{FS: filesystem, Directory: directory}, firstSequence: 1, isReadOnly: true}).salvageRecords(visit, func() {}, func() {})
	return err
}

func (l *Log) salvageRecords(visit Visitor, onSkip, onGap func()) (end Position, err error) {
	defer func() { err = errors.Join(err, l.closeFiles()) }()
	if err := l.openSegments(l.openDamagedSegment); err != nil {
		return end, err
	}
	var data []byte
	for i, current := range l.segments {
		if data, err = l.readSegment(i, data); err != nil {
			return end, err
		}
		end = Position{current.sequence, current.salt, segmentHeaderBytes}
		for offset := end.Length; offset < int64(len(data)); offset = max(offset+1, end.Length) {
			_, payload, isValid := current.parseRecord(data, offset)
			if !isValid {
				continue
			}
			if offset > end.Length && isSingleRecord(data[end.Length:offset]) {
				onSkip()
			} else if offset > end.Length {
				onGap()
			}
			if err := visit(Location{current.sequence, offset}, payload); err != nil {
				return end, err
			}
			end.Length = offset + recordHeaderBytes + int64(len(payload))
		}
		hasKnownLength := i < len(l.segments)-1 && !l.segments[i+1].hasDamagedHeader
		if end.Length < int64(len(data)) && (hasKnownLength || !current.isInterruptedWrite(data, end.Length)) {
			onGap()
		}
	}
	return end, nil
}

// isInterruptedWrite reports whether data holds, from offset on, only zeros and a part of one record. Open takes more
// for a torn tail, but this disk is known to damage data, so anything longer may have been an acknowledged append.
func (s *segment) isInterruptedWrite(data []byte, offset int64) bool {
	remainder := bytes.TrimRight(data[offset:], "\x00")
	if header, isValid := decodeRecordHeader(data[offset:], s.salt, offset); isValid {
		return len(remainder) < recordHeaderBytes+int(header.payloadLength)
	}
	return len(bytes.TrimLeft(remainder, "\x00")) < recordHeaderBytes
}

// openDamagedSegment is openSegment, but rebuilds an invalid header from the first intact record and the earlier files.
func (l *Log) openDamagedSegment(sequence Sequence) (*segment, error) {
	opened, headerErr := l.openSegment(sequence)
	if !errors.Is(headerErr, errInvalidHeader) {
		return opened, headerErr
	}
	file, err := l.config.FS.Open(l.getSegmentPath(sequence))
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	salt, hasRecord := findSalt(data)
	if err != nil || !hasRecord {
		return nil, errors.Join(headerErr, err, file.Close())
	}
	opened = &segment{segmentHeader: segmentHeader{sequence: sequence, salt: salt}, file: file, hasDamagedHeader: true}
	for opened.firstSequence = sequence; ; opened.firstSequence-- {
		previous, err := l.config.FS.Stat(l.getSegmentPath(opened.firstSequence - 1))
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return opened, nil
		case err != nil:
			return nil, errors.Join(err, file.Close())
		case opened.firstSequence == sequence:
			opened.previousLength = previous.Size()
		}
	}
}

// findSalt returns the salt of the first record in a segment whose payload matches its checksum. If that is
// only a copy inside another payload, the salt is wrong, and Salvage takes the rest of the segment for a gap.
func findSalt(data []byte) (salt uint64, hasRecord bool) {
	for offset := int64(segmentHeaderBytes); offset < int64(len(data)); offset++ {
		if header, _ := decodeRecordHeader(data[offset:], 0, offset); !header.isPlausibleAt(offset) {
			continue
		}
		candidate := segment{segmentHeader: segmentHeader{salt: recoverSalt(data[offset:], offset)}}
		// Zeros are the length and the checksum of an empty payload.
		if _, payload, isValid := candidate.parseRecord(data, offset); isValid && len(payload) > 0 {
			return candidate.salt, true
		}
	}
	return 0, false
}

// recoverSalt returns the low 32 bits of the salt with which the header of record is valid, by reversing computeHeaderChecksum.
func recoverSalt(record []byte, offset int64) uint64 {
	const fieldBytes = recordHeaderBytes - 4
	state := ^binary.LittleEndian.Uint32(record[fieldBytes:])
	for _, field := range slices.Backward(record[:fieldBytes]) {
		// The high bytes of a CRC table's values are distinct.
		index := slices.IndexFunc(castagnoliTable[:], func(value uint32) bool { return value>>24 == state>>24 })
		state = (state^castagnoliTable[index])<<8 | uint32(byte(index)^field)
	}
	return uint64(^state ^ uint32(offset))
}

// isSingleRecord reports whether the length or the payload checksum at the start of damaged matches all of it.
func isSingleRecord(damaged []byte) bool {
	if len(damaged) < recordHeaderBytes {
		return false
	}
	payload := damaged[recordHeaderBytes:]
	return int(binary.LittleEndian.Uint32(damaged)) == len(payload) ||
		binary.LittleEndian.Uint32(damaged[4:]) == crc32.Checksum(payload, castagnoliTable)
}
