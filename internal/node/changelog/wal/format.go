package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"
)

// The byte layout is specified in docs/development/formats/log.md.
const (
	segmentMagic  = "GSWL"
	formatVersion = 3
	// Earlier versions have the same layout. Version 2 has no joint memberships, and version 1 no incarnations either.
	oldestFormatVersion = 1
	segmentHeaderBytes  = 44
	recordHeaderBytes   = 21
	segmentSuffix       = ".wal"
	temporaryName       = "segment.tmp"
)

// ErrCorrupt means that data that had been synced is damaged or missing.
var ErrCorrupt = errors.New("change log is corrupt")

var errInvalidHeader = errors.New("invalid header")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Sequence numbers segments consecutively from 1.
type Sequence uint64

// Location addresses one record. The zero value addresses none.
type Location struct {
	Segment Sequence
	Offset  int64
}

// Position is the end of a prefix of one particular log. Salt is random for each segment, and no
// segment is extended after a restart, so two copies of a log that diverged share no later position.
type Position struct {
	Segment Sequence
	Salt    uint64
	Length  int64
}

type segmentHeader struct {
	sequence Sequence
	salt     uint64
	// firstSequence is the oldest segment that recovery needs.
	firstSequence Sequence
	// previousLength is the length of the preceding segment, without a torn tail.
	previousLength int64
}

func (h segmentHeader) encode() []byte {
	data := binary.LittleEndian.AppendUint32([]byte(segmentMagic), formatVersion)
	for _, field := range []uint64{uint64(h.sequence), h.salt, uint64(h.firstSequence), uint64(h.previousLength)} {
		data = binary.LittleEndian.AppendUint64(data, field)
	}
	return binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, castagnoliTable))
}

// findChecksummedVersion returns the known version with which the header's checksum is valid, or 0.
func findChecksummedVersion(data [segmentHeaderBytes]byte) uint32 {
	for version := uint32(oldestFormatVersion); version <= formatVersion; version++ {
		binary.LittleEndian.PutUint32(data[4:], version)
		if crc32.Checksum(data[:40], castagnoliTable) == binary.LittleEndian.Uint32(data[40:]) {
			return version
		}
	}
	return 0
}

func decodeSegmentHeader(data *[segmentHeaderBytes]byte, sequence Sequence) (segmentHeader, error) {
	// A later version may have its checksum elsewhere. It must not pass for damage, which discards the log.
	version, checksummedVersion := binary.LittleEndian.Uint32(data[4:]), findChecksummedVersion(*data)
	if string(data[:4]) == segmentMagic && version > formatVersion && checksummedVersion == 0 {
		return segmentHeader{}, fmt.Errorf("segment %d has format version %d, expected at most %d", sequence, version, formatVersion)
	}
	if checksummedVersion == 0 || checksummedVersion != version {
		return segmentHeader{}, fmt.Errorf("%w: segment %d has an %w", ErrCorrupt, sequence, errInvalidHeader)
	}
	header := segmentHeader{
		sequence:       Sequence(binary.LittleEndian.Uint64(data[8:])),
		salt:           binary.LittleEndian.Uint64(data[16:]),
		firstSequence:  Sequence(binary.LittleEndian.Uint64(data[24:])),
		previousLength: int64(binary.LittleEndian.Uint64(data[32:])),
	}
	if header.sequence != sequence || header.firstSequence == 0 || header.firstSequence > sequence || header.previousLength < 0 {
		return segmentHeader{}, fmt.Errorf("%w: segment %d has header %+v", ErrCorrupt, sequence, header)
	}
	return header, nil
}

type recordHeader struct {
	payloadLength   uint32
	payloadChecksum uint32
	// syncedLength is how much of the segment was durable when the record was written.
	syncedLength int64
	// endsAppend is set on the last record of an atomic append.
	endsAppend bool
}

func (h recordHeader) isPlausibleAt(offset int64) bool {
	return h.syncedLength >= segmentHeaderBytes && h.syncedLength <= offset
}

// computeHeaderChecksum binds a record header to its segment and offset, so that a header inside a
// payload or in a misdirected block is invalid.
func computeHeaderChecksum(fields []byte, salt uint64, offset int64) uint32 {
	return crc32.Update(uint32(salt)^uint32(offset), castagnoliTable, fields)
}

func (h recordHeader) encode(data *[recordHeaderBytes]byte, salt uint64, offset int64) {
	binary.LittleEndian.PutUint32(data[0:], h.payloadLength)
	binary.LittleEndian.PutUint32(data[4:], h.payloadChecksum)
	binary.LittleEndian.PutUint64(data[8:], uint64(h.syncedLength))
	data[16] = 0
	if h.endsAppend {
		data[16] = 1
	}
	binary.LittleEndian.PutUint32(data[17:], computeHeaderChecksum(data[:17], salt, offset))
}

// decodeRecordHeader parses the start of data, which is at offset in its segment.
func decodeRecordHeader(data []byte, salt uint64, offset int64) (header recordHeader, isValid bool) {
	if len(data) < recordHeaderBytes {
		return header, false
	}
	header = recordHeader{
		payloadLength:   binary.LittleEndian.Uint32(data[0:]),
		payloadChecksum: binary.LittleEndian.Uint32(data[4:]),
		syncedLength:    int64(binary.LittleEndian.Uint64(data[8:])),
		endsAppend:      data[16] == 1,
	}
	return header, header.isPlausibleAt(offset) && binary.LittleEndian.Uint32(data[17:]) == computeHeaderChecksum(data[:17], salt, offset)
}

func formatSegmentName(sequence Sequence) string {
	return fmt.Sprintf("%016x%s", uint64(sequence), segmentSuffix)
}

func parseSegmentName(name string) (sequence Sequence, isSegment bool) {
	value, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 16, 64)
	return Sequence(value), err == nil && name == formatSegmentName(Sequence(value))
}
