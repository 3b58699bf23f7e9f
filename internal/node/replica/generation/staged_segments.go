package generation

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/load/pressure"
)

// stagedDirectoryName is the entry of IndexerConfig.Directory that holds StagedSegments.
const stagedDirectoryName = "staged"

// StagedSegments are the files that a replica without state copies while it receives its snapshot. Like a scan's, they only save work.
// They stay open and in the index cache until Open takes them: a new reader gets its full share of a hot partition's searches at once.
type StagedSegments struct {
	indexer   *Indexer
	partition keyspace.PartitionID
}

// stagedFiles maps the path of each staged file to its *segment.File.
type stagedFiles struct{ byPath sync.Map }

// takeFile returns nil unless path is that of an adopted file.
func (s *stagedFiles) takeFile(path string) (*segment.File, []segment.Entry, error) {
	staged, isStaged := s.byPath.LoadAndDelete(path)
	if !isStaged {
		return nil, nil, nil
	}
	link := staged.(*segment.File).OpenLink(path)
	entries, err := link.ReadEntries()
	return link, entries, errors.Join(err, staged.(*segment.File).Release())
}

// takeFilesIn removes the files below directory, and passes each to take with the rest of its path.
func (s *stagedFiles) takeFilesIn(directory string, take func(suffix string, file *segment.File)) {
	for path, file := range s.byPath.Range {
		if suffix, isInside := strings.CutPrefix(path.(string), directory+"/"); isInside {
			s.byPath.Delete(path)
			take(suffix, file.(*segment.File))
		}
	}
}

// GetStagedSegments returns those of partition.
func (x *Indexer) GetStagedSegments(partition keyspace.PartitionID) StagedSegments {
	return StagedSegments{x, partition}
}

func (s StagedSegments) getDirectory() string {
	return s.indexer.FS.PathJoin(s.indexer.Directory, stagedDirectoryName, fmt.Sprint(uint32(s.partition)))
}

// CopyIndex copies all segments of an index from sources. It passes the size of each file to reportProgress.
func (s StagedSegments) CopyIndex(ctx context.Context, peers Peers, key Key, sources []NodeID, rank int, reportProgress func(byteCount int)) error {
	files := newFileSet(s.indexer, s.indexer.FS.PathJoin(s.getDirectory(), key.formatDirectoryName()))
	copier := segmentCopier{peers: peers, partition: s.partition, key: key, files: files, sources: sources, adoptFile: func(file *storedFile) error {
		reportProgress(file.GetSize())
		err := files.commitFile(file, pressure.Build)
		if err == nil {
			s.indexer.stagedFiles.byPath.Store(file.path, file.File)
		}
		return err
	}}
	listed, _ := copier.listSegments(ctx, nil, uint64(rank))
	return copier.fetchSegments(ctx, listed)
}

// Adopt moves the files to where Open finds them, unless the partition has files there. Its generations must be closed. Discard must follow their Open.
func (s StagedSegments) Adopt() error {
	x, directory := s.indexer, s.indexer.getPartitionDirectory(s.partition)
	names, _ := x.FS.List(directory) // It need not exist.
	if _, err := x.FS.Stat(s.getDirectory()); err != nil || len(names) > 0 {
		return nil //nolint:nilerr // Nothing is staged.
	}
	if err := errors.Join(x.FS.RemoveAll(directory), x.FS.Rename(s.getDirectory(), directory)); err != nil {
		return err
	}
	x.stagedFiles.takeFilesIn(s.getDirectory(), func(suffix string, file *segment.File) {
		x.stagedFiles.byPath.Store(x.FS.PathJoin(directory, suffix), file)
	})
	return nil
}

// Discard closes the files that no Open has taken, and deletes those that are not adopted.
func (s StagedSegments) Discard() (err error) {
	for _, directory := range []string{s.getDirectory(), s.indexer.getPartitionDirectory(s.partition)} {
		s.indexer.stagedFiles.takeFilesIn(directory, func(_ string, file *segment.File) { err = errors.Join(err, file.Release()) })
	}
	return errors.Join(err, s.indexer.FS.RemoveAll(s.getDirectory()))
}
