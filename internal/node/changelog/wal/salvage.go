package wal

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Salvage visits every intact record of a log that may be corrupt, and returns the end of the last one.
// It skips a single damaged record silently, and calls onGap where more than one may be missing. Damage
// that Open would take for a torn tail is no gap: if it had been synced after all, the log equals an old disk.
func Salvage(filesystem vfs.FS, directory string, visit Visitor, onGap func()) (end Position, err error) {
	l := &Log{config: Config{FS: filesystem, Directory: directory}, firstSequence: 1}
	defer func() { err = errors.Join(err, l.closeFiles()) }()
	if err := l.openSegments(); err != nil {
		return end, err
	}
	var data []byte
	for i, current := range l.segments {
		if data, err = l.readSegment(i, data); err != nil {
			return end, err
		}
		end = Position{current.sequence, current.salt, segmentHeaderBytes}
		isLast := i == len(l.segments)-1
		isTorn := func() bool { return isLast && !current.wasSyncedPast(data, end.Length) }
		for offset := end.Length; offset < int64(len(data)); offset = max(offset+1, end.Length) {
			_, payload, isValid := current.parseRecord(data, offset)
			if !isValid {
				continue
			}
			if offset > end.Length && !isSingleRecord(data[end.Length:offset]) && !isTorn() {
				onGap()
			}
			if err := visit(Location{current.sequence, offset}, payload); err != nil {
				return end, err
			}
			end.Length = offset + recordHeaderBytes + int64(len(payload))
		}
		if end.Length < int64(len(data)) && !isTorn() {
			onGap()
		}
	}
	return end, nil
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
