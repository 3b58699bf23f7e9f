package kv

import (
	"crypto/subtle"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"strings"
	"sync"
	"syscall"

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

var errTableIntact = errors.New("every page matches its checksum")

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
	return errors.Join(err, file.SyncData(), file.Close())
}

// tableParities repairs the tables of one store, and replaces their missing parity files.
type tableParities struct {
	vfs.FS
	logger *slog.Logger
	// mutex also keeps a table from being removed while its parity is written.
	mutex sync.Mutex
	// isRepaired has the path of each table that has been repaired, and still exists.
	isRepaired map[string]bool
}

func newTableParities(filesystem vfs.FS, logger *slog.Logger) *tableParities {
	return &tableParities{FS: filesystem, logger: logger, isRepaired: map[string]bool{}}
}

// tryRepair reports whether the table is intact again. An earlier call may have repaired the damage that the caller has met.
func (p *tableParities) tryRepair(path string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch err := repairTable(p.FS, path); {
	case err == nil:
		p.logger.Warn("repaired a table from its parity", "path", path)
		p.isRepaired[path] = true
		return true
	case errors.Is(err, errTableIntact) && p.isRepaired[path]:
		return true
	default:
		p.logger.Warn("cannot repair a table", "path", path, "error", err)
		return false
	}
}

// restoreParity writes the parity of a verified table, unless it has a valid one. Earlier releases wrote none, or did not sync it.
func (p *tableParities) restoreParity(path string) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	table := &pb.TableParity{}
	if statefile.Read(p.FS, path+paritySuffix, parityMagic, table) == nil {
		return nil
	}
	table.Reset()
	file, err := p.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // A compaction has replaced the table.
	} else if err != nil {
		return err
	}
	_, err = io.Copy(parityWriter{table}, file)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return writeParity(p.FS, path, table)
}

type parityWriter struct{ table *pb.TableParity }

func (w parityWriter) Write(data []byte) (int, error) {
	extendParity(w.table, data)
	return len(data), nil
}

// Remove removes a table only after its parity, which reveals the table's bytes.
func (p *tableParities) Remove(path string) error {
	if strings.HasSuffix(path, tableSuffix) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.isRepaired, path)
		if err := p.FS.Remove(path + paritySuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return p.FS.Remove(path)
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
		// A bad sector, and any damage on a filesystem with checksums, reads as EIO.
		if _, err := file.ReadAt(page, offset); err != nil && !errors.Is(err, syscall.EIO) {
			return nil, err
		} else if err == nil && crc32.ChecksumIEEE(page) == checksum {
			subtle.XORBytes(remainder, remainder, page)
		} else if pagesByOffset[offset] = remainder; len(pagesByOffset) > parityBytes/parityPageBytes {
			break // Each further read error can take seconds.
		}
	}
	for offset, page := range pagesByOffset {
		if crc32.ChecksumIEEE(page) != table.PageChecksums[offset/parityPageBytes] {
			return nil, fmt.Errorf("the parity cannot repair the page at offset %d: %d pages are damaged", offset, len(pagesByOffset))
		}
	}
	if len(pagesByOffset) == 0 {
		return nil, errTableIntact
	}
	return pagesByOffset, nil
}
