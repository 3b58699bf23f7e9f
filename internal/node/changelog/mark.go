package changelog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/genswitch/genswitch/internal/node/changelog/wal"
)

const (
	volatileDirectory = "/dev/shm"
	// markHeader is the magic number followed by the format version.
	markHeader = "GSHW\x01\x00\x00\x00"
	markBytes  = len(markHeader) + 3*8 + 4
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// highWaterMark is the last synced position of the write-ahead log, kept in volatile storage outside
// the data directory. A log that contains it holds everything that this node ever acknowledged.
type highWaterMark struct {
	// file is nil if the machine has no volatile directory.
	file *os.File
}

func getMarkPath(markDirectory string, nodeID NodeID) string {
	if markDirectory == "" {
		markDirectory = filepath.Join(volatileDirectory, fmt.Sprintf("genswitch-%d", os.Getuid()))
	}
	return filepath.Join(markDirectory, fmt.Sprintf("%010x.mark", uint64(nodeID)))
}

// RemoveMark deletes the high-water mark of a stopped node, as a reboot does. An empty
// markDirectory selects the default.
func RemoveMark(markDirectory string, nodeID NodeID) error {
	if err := os.Remove(getMarkPath(markDirectory, nodeID)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func openMark(markDirectory string, nodeID NodeID) (highWaterMark, error) {
	if _, err := os.Stat(volatileDirectory); markDirectory == "" && errors.Is(err, fs.ErrNotExist) {
		return highWaterMark{}, nil
	}
	path := getMarkPath(markDirectory, nodeID)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return highWaterMark{}, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	return highWaterMark{file}, err
}

func encodeMark(position wal.Position) []byte {
	data := append(make([]byte, 0, markBytes), markHeader...)
	for _, field := range []uint64{uint64(position.Segment), position.Salt, uint64(position.Length)} {
		data = binary.LittleEndian.AppendUint64(data, field)
	}
	return binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, castagnoliTable))
}

// readPosition treats a damaged mark as a missing one.
func (m highWaterMark) readPosition() (position wal.Position, isPresent bool) {
	data := make([]byte, markBytes)
	if m.file == nil {
		return position, false
	}
	if _, err := io.ReadFull(m.file, data); err != nil {
		return position, false
	}
	fields := data[len(markHeader):]
	position = wal.Position{
		Segment: wal.Sequence(binary.LittleEndian.Uint64(fields)),
		Salt:    binary.LittleEndian.Uint64(fields[8:]),
		Length:  int64(binary.LittleEndian.Uint64(fields[16:])),
	}
	return position, string(encodeMark(position)) == string(data)
}

func (m highWaterMark) writePosition(position wal.Position) error {
	if m.file == nil {
		return nil
	}
	_, err := m.file.WriteAt(encodeMark(position), 0)
	return err
}

func (m highWaterMark) closeFile() error {
	if m.file == nil {
		return nil
	}
	return m.file.Close()
}
