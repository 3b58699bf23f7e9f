package generation

import (
	"bufio"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/internal/catalog"
	"github.com/genswitch/genswitch/internal/keyspace"
	"github.com/genswitch/genswitch/internal/search"
	"github.com/genswitch/genswitch/internal/segment"
)

const fileSuffix = ".seg"

func (x *Indexer) getPartitionDirectory(partition keyspace.PartitionID) string {
	return x.FS.PathJoin(x.Directory, strconv.FormatUint(uint64(partition), 10))
}

func (x *Indexer) getGenerationDirectory(partition keyspace.PartitionID, id ID) string {
	return x.FS.PathJoin(x.getPartitionDirectory(partition), strconv.FormatUint(uint64(id), 10))
}

// DeleteFiles deletes the files of those generations of a partition that isDropped selects. They
// must be closed.
func (x *Indexer) DeleteFiles(partition keyspace.PartitionID, isDropped func(ID) bool) error {
	names, err := x.FS.List(x.getPartitionDirectory(partition))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if id, parseErr := strconv.ParseUint(name, 10, 64); parseErr == nil && isDropped(ID(id)) {
			err = errors.Join(err, x.FS.RemoveAll(x.getGenerationDirectory(partition, ID(id))))
		}
	}
	return err
}

// loadFiles attaches the segments on disk, newest first. A file that cannot be read is deleted, and
// the scan indexes its documents again.
func (g *Generation) loadFiles() {
	filesystem := g.indexer.FS
	names, err := filesystem.List(g.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		g.indexer.Logger.Error("cannot list segment files", "directory", g.directory, "error", err)
	}
	slices.Sort(names)
	for _, name := range slices.Backward(names) {
		path := filesystem.PathJoin(g.directory, name)
		number, err := strconv.ParseUint(strings.TrimSuffix(name, fileSuffix), 16, 64)
		if err == nil {
			g.nextFileNumber = max(g.nextFileNumber, number+1)
			err = g.loadFile(path)
		}
		if err != nil {
			g.indexer.Logger.Warn("deleting an incomplete or damaged segment file", "path", path, "error", errors.Join(err, filesystem.Remove(path)))
		}
	}
}

func (g *Generation) loadFile(path string) error {
	file, entries, err := segment.OpenFile(path)
	if err != nil {
		return err
	}
	g.files[file] = struct{}{}
	g.diskBytes += int64(file.GetSize())
	for _, entry := range entries {
		if t := g.trackers[g.catalog.GetOrg(entry.Org)]; t != nil {
			g.scan.done.Add(t.attachSegment(entry.Segment))
		}
	}
	return nil
}

// attachSegment adds those documents of a loaded segment that are current and not yet indexed.
func (t *tracker) attachSegment(loaded *segment.Segment) (attached catalog.Size) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	view := t.org.GetView()
	ordinals := make([]search.Ordinal, loaded.GetDocumentCount())
	for i := range ordinals {
		ordinals[i] = search.NoOrdinal
		ordinal, found := t.org.FindOrdinal(loaded.GetKeyHash(i), keyspace.Timestamp(loaded.GetTextTimestamp(i)))
		if found && t.index.GetTextTimestamp(search.Ordinal(ordinal)) == 0 {
			ordinals[i] = search.Ordinal(ordinal)
			attached.Add(catalog.Size{DocumentCount: 1, TextBytes: int64(view.GetDocument(ordinal).TextBytes)})
		}
	}
	t.index.Add(loaded, ordinals)
	t.publishLocked()
	return attached
}

// writeFile durably writes entries to a new file and maps it. It returns the copies in the same order.
func (g *Generation) writeFile(entries []segment.Entry) ([]segment.Entry, error) {
	filesystem := g.indexer.FS
	path := filesystem.PathJoin(g.directory, fmt.Sprintf("%016x%s", g.nextFileNumber, fileSuffix))
	temporaryPath := path + ".tmp"
	g.nextFileNumber++
	if err := filesystem.MkdirAll(g.directory, 0o700); err != nil {
		return nil, err
	}
	output, err := filesystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	buffered := bufio.NewWriterSize(output, 256<<10)
	if err := errors.Join(segment.WriteFile(buffered, entries), buffered.Flush(), output.Sync(), output.Close()); err != nil {
		return nil, errors.Join(err, filesystem.Remove(temporaryPath))
	}
	if err := errors.Join(filesystem.Rename(temporaryPath, path), g.syncDirectories()); err != nil {
		return nil, err
	}
	file, copies, err := segment.OpenFile(path)
	if err != nil {
		return nil, errors.Join(err, filesystem.Remove(path))
	}
	g.files[file] = struct{}{}
	return copies, nil
}

// syncDirectories syncs the generation's directory and, for its first file, the two above it.
func (g *Generation) syncDirectories() error {
	paths := []string{g.directory}
	if len(g.files) == 0 {
		paths = append(paths, g.indexer.FS.PathDir(g.directory), g.indexer.Directory)
	}
	for _, path := range paths {
		directory, err := g.indexer.FS.OpenDir(path)
		if err != nil {
			return err
		}
		if err := errors.Join(directory.Sync(), directory.Close()); err != nil {
			return err
		}
	}
	return nil
}
