package textfile

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const overwriteChunkBytes = 1 << 20

// FindGaps returns the parts of the file's records that none of live covers. It sorts live.
func (f FileInfo) FindGaps(live []Location) (gaps []Location) {
	slices.SortFunc(live, func(a, b Location) int { return cmp.Compare(a.Offset, b.Offset) })
	offset := uint32(len(fileHeader))
	for _, location := range append(live, Location{Offset: offset + uint32(f.RecordBytes)}) {
		if location.Offset > offset {
			gaps = append(gaps, Location{f.Number, offset, location.Offset - offset})
		}
		offset = max(offset, location.Offset+location.Length)
	}
	return gaps
}

// OverwriteGaps durably replaces gaps of a sealed and synced file by zeros, unless the file has been deleted.
// No index may refer to them: neither the current one, nor a snapshot, nor the one that would survive a crash.
func (s *Set) OverwriteGaps(number Number, gaps []Location) error {
	f, err := s.getFile(number)
	if err == nil {
		// The handle may be read-only, but its use keeps the file from being deleted, and so from being created again.
		err = f.useHandle(func(vfs.File) error { return s.writeZeros(f.path, gaps) })
	}
	if errors.Is(err, ErrNoFile) {
		return nil
	}
	return err
}

func (s *Set) writeZeros(path string, gaps []Location) (err error) {
	handle, err := s.filesystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, handle.Close()) }()
	for _, gap := range gaps {
		for offset, end := int64(gap.Offset), int64(gap.Offset+gap.Length); offset < end; offset += overwriteChunkBytes {
			if _, err := handle.WriteAt(make([]byte, min(end-offset, overwriteChunkBytes)), offset); err != nil {
				return err
			}
		}
	}
	return handle.SyncData()
}
