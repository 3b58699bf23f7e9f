package generation

import (
	"cmp"
	"errors"
	"slices"
	"strconv"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/load/diskspace"
)

// writeOutsideReserve calls write, unless byteCount would come out of the disk's reserve. Segments can be indexed again, so
// they then stay in memory, and the result is diskspace.ErrReserved.
func (x *Indexer) writeOutsideReserve(byteCount int, write func() error) error {
	return x.writeIfAllowed(byteCount, diskspace.Usage.AllowsEdits, write)
}

func (x *Indexer) writeIfAllowed(byteCount int, isAllowed func(diskspace.Usage) bool, write func() error) error {
	if byteCount > 0 {
		if err := x.space.ClaimSpace(int64(byteCount), isAllowed); err != nil {
			return err
		}
		defer x.space.ReleaseSpace(int64(byteCount))
	}
	return write()
}

// shrinkFiles replaces, one at a time, those of obsolete that have a dead segment. It may use the reserve, since it
// frees space, and since an erasure depends on it. A file with a removed organization whose replacement does not fit is
// unlinked. It stays open until a later pass replaces it, and a restart before that indexes its documents again.
func (ix *Index) shrinkFiles(obsolete []*storedFile, byFile map[*segment.File][]ownedSegment) (firstErr error) {
	slices.SortFunc(obsolete, func(a, b *storedFile) int { return cmp.Compare(sumSizes(byFile[a.File]), sumSizes(byFile[b.File])) })
	for _, file := range obsolete {
		live := byFile[file.File]
		if len(live) > 0 && len(live) == len(file.entries) {
			continue
		}
		err := ix.indexer.writeIfAllowed(sumSizes(live), diskspace.Usage.AllowsRewrites, func() error { return ix.replaceFiles(live, []*storedFile{file}) })
		if errors.Is(err, diskspace.ErrReserved) && slices.ContainsFunc(file.entries, ix.isOrgGone) {
			err = cmp.Or(ix.indexer.FS.RemoveAll(file.path), err)
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return firstErr
}

// DeletePartitions deletes the directories of the partitions that isDeleted selects, which must have no open generation,
// and all StagedSegments.
func (x *Indexer) DeletePartitions(isDeleted func(keyspace.PartitionID) bool) error {
	names, err := x.FS.List(x.Directory)
	err = errors.Join(err, x.FS.RemoveAll(x.FS.PathJoin(x.Directory, stagedDirectoryName)))
	for _, name := range names {
		if id, parseErr := strconv.ParseUint(name, 10, 32); parseErr == nil && isDeleted(keyspace.PartitionID(id)) {
			err = errors.Join(err, x.FS.RemoveAll(x.getPartitionDirectory(keyspace.PartitionID(id))))
		}
	}
	return err
}
