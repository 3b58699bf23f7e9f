// Package statefile stores one protobuf message in a small file that is versioned, checksummed
// and replaced atomically. docs/development/formats/node.md has the layout.
package statefile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrCorrupt marks bytes that Encode did not produce for the expected Magic, or that the disk cannot read.
var ErrCorrupt = errors.New("corrupt state file")

// Magic is the four bytes that name the kind of a file.
type Magic string

const (
	formatVersion = 1
	magicBytes    = 4
	headerBytes   = magicBytes + 4
	checksumBytes = 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Message is a type of package pb.
type Message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// Encode returns the content of a file that holds message.
func Encode(magic Magic, message Message) ([]byte, error) {
	payload, err := message.MarshalVT()
	if err != nil {
		return nil, err
	}
	content := append(binary.LittleEndian.AppendUint32([]byte(magic), formatVersion), payload...)
	return binary.LittleEndian.AppendUint32(content, crc32.Checksum(content, castagnoli)), nil
}

// Decode reads what Encode returned into message. An intact file of another format version is an
// error, but not ErrCorrupt.
func Decode(reader io.Reader, magic Magic, message Message) error {
	content, err := io.ReadAll(reader)
	if errors.Is(err, syscall.EIO) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if err != nil {
		return err
	}
	end := len(content) - checksumBytes
	if end < headerBytes || Magic(content[:magicBytes]) != magic {
		return fmt.Errorf("%w: %d bytes without the %q header", ErrCorrupt, len(content), magic)
	}
	if stored, computed := binary.LittleEndian.Uint32(content[end:]), crc32.Checksum(content[:end], castagnoli); stored != computed {
		return fmt.Errorf("%w: checksum is %08x, expected %08x", ErrCorrupt, computed, stored)
	}
	if version := binary.LittleEndian.Uint32(content[magicBytes:]); version != formatVersion {
		return fmt.Errorf("format version is %d, but this build reads only version %d", version, formatVersion)
	}
	return message.UnmarshalVT(content[headerBytes:end])
}

// Read decodes the file at path. If there is none, the error wraps fs.ErrNotExist.
func Read(filesystem vfs.FS, path string, magic Magic, message Message) error {
	file, err := filesystem.Open(path)
	if err != nil {
		return err
	}
	if err := errors.Join(Decode(file, magic, message), file.Close()); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

// Write durably replaces the file at path. Calls for one path must not overlap.
func Write(filesystem vfs.FS, path string, magic Magic, message Message) error {
	content, err := Encode(magic, message)
	if err != nil {
		return err
	}
	return ReplaceFile(filesystem, path, content)
}

// ReplaceFile is Write for content of any format.
func ReplaceFile(filesystem vfs.FS, path string, content []byte) error {
	temporaryPath := path + ".tmp"
	file, err := filesystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("write %s: %w", temporaryPath, err)
	}
	if err := filesystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	return SyncDirectory(filesystem, filesystem.PathDir(path))
}
