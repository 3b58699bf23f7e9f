package kv

import (
	"crypto/subtle"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/statefile"
)

// A replica cannot apply a write whose register is in a damaged block, and no answer is confirmed without a majority that has
// applied it. So each table has a file from which its node repairs it alone (journal/bugs/request_meets_table_damage.md).
const (
	tableSuffix, paritySuffix = ".sst", ".parity"
	parityPageBytes           = 4 << 10
	// Damaged pages can be repaired unless the distance of two is a multiple of parityBytes.
	parityBytes = 4 * parityPageBytes

	parityMagic statefile.Magic = "GSTP"
)

// ErrTableRepaired marks the report of damage that a later Open no longer meets.
var ErrTableRepaired = errors.New("the table has been repaired from its parity")

// extendParity adds the next bytes of a table.
func extendParity(table *pb.TableParity, data []byte) {
	for len(data) > 0 {
		offset := int(table.TableBytes % parityBytes)
		part := data[:min(len(data), parityPageBytes-offset%parityPageBytes)]
		if offset%parityPageBytes == 0 {
			table.PageChecksums = append(table.PageChecksums, 0)
		}
		checksum := &table.PageChecksums[len(table.PageChecksums)-1]
		if *checksum = crc32.Update(*checksum, crc32.IEEETable, part); table.TableBytes < parityBytes {
			table.Parity = append(table.Parity, part...)
		} else {
			subtle.XORBytes(table.Parity[offset:], table.Parity[offset:], part)
		}
		table.TableBytes, data = table.TableBytes+uint64(len(part)), data[len(part):]
	}
}

// writeParity does not sync, since no data depends on the file.
func writeParity(filesystem vfs.FS, tablePath string, table *pb.TableParity) error {
	content, err := statefile.Encode(parityMagic, table)
	if err != nil {
		return err
	}
	file, err := filesystem.Create(tablePath+paritySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}

// parityRemover removes a table only after its parity, which reveals the table's bytes.
type parityRemover struct{ vfs.FS }

func (r parityRemover) Remove(path string) error {
	if strings.HasSuffix(path, tableSuffix) {
		if err := r.FS.Remove(path + paritySuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return r.FS.Remove(path)
}

// repairTable rewrites the damaged pages of a table. It fails if there is none, and writes nothing unless it can repair all.
func repairTable(filesystem vfs.FS, path string) (err error) {
	table := &pb.TableParity{}
	if err := statefile.Read(filesystem, path+paritySuffix, parityMagic, table); err != nil {
		return err
	}
	if info, err := filesystem.Stat(path); err != nil {
		return err
	} else if uint64(info.Size()) != table.TableBytes {
		return fmt.Errorf("the table has %d bytes, expected %d", info.Size(), table.TableBytes)
	}
	file, err := filesystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	pagesByOffset, err := reconstructDamagedPages(file, table)
	if err != nil {
		return err
	}
	for offset, page := range pagesByOffset {
		if _, err := file.WriteAt(page, offset); err != nil {
			return err
		}
	}
	return file.Sync()
}

// reconstructDamagedPages subtracts the intact pages from table.Parity, and returns slices of the remainder.
func reconstructDamagedPages(file vfs.File, table *pb.TableParity) (map[int64][]byte, error) {
	pagesByOffset, buffer := map[int64][]byte{}, make([]byte, parityPageBytes)
	for index, checksum := range table.PageChecksums {
		offset := int64(index) * parityPageBytes
		page := buffer[:min(parityPageBytes, int64(table.TableBytes)-offset)]
		remainder := table.Parity[offset%parityBytes:][:len(page)]
		if _, err := file.ReadAt(page, offset); err != nil {
			return nil, err
		} else if crc32.ChecksumIEEE(page) == checksum {
			subtle.XORBytes(remainder, remainder, page)
		} else {
			pagesByOffset[offset] = remainder
		}
	}
	for offset, page := range pagesByOffset {
		if crc32.ChecksumIEEE(page) != table.PageChecksums[offset/parityPageBytes] {
			return nil, fmt.Errorf("the parity cannot repair the page at offset %d: %d pages are damaged", offset, len(pagesByOffset))
		}
	}
	if len(pagesByOffset) == 0 {
		return nil, errors.New("every page matches its checksum")
	}
	return pagesByOffset, nil
}
