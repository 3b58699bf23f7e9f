package generation

import (
	"errors"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/load/pacer"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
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

// GetFileBytes returns the size of the files of all open generations.
func (x *Indexer) GetFileBytes() (byteCount int64) {
	for _, g := range x.getGenerations() {
		g.mutex.RLock()
		byteCount += g.getFileBytesLocked()
		g.mutex.RUnlock()
	}
	return byteCount
}

func (g *Generation) getFileBytesLocked() (byteCount int64) {
	for file := range g.files {
		byteCount += int64(file.GetSize())
	}
	return byteCount
}

// ReleaseFiles unmaps the files of a closed generation. A request that still reads them fails, as it
// does with a damaged segment.
func (g *Generation) ReleaseFiles() (err error) {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	for file := range g.files {
		err = errors.Join(err, file.Release())
	}
	return err
}

type openedFile struct {
	file    *segment.File
	entries []segment.Entry
}

// openFiles returns the files on disk, newest first. It deletes incomplete and damaged files, whose
// documents the scan indexes again. After any other failure it deletes nothing.
func (g *Generation) openFiles() (files []openedFile, err error) {
	filesystem := g.indexer.FS
	names, err := filesystem.List(g.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	slices.Sort(names)
	unusable := map[string]error{}
	for _, name := range slices.Backward(names) {
		path := filesystem.PathJoin(g.directory, name)
		digits, extension, _ := strings.Cut(name, fileSuffix)
		number, err := strconv.ParseUint(digits, 16, 64)
		if err != nil {
			continue
		}
		g.nextFileNumber = max(g.nextFileNumber, number+1)
		if extension != "" {
			unusable[path] = errors.New("the file has a temporary name")
			continue
		}
		file, entries, err := segment.OpenFile(path)
		if err == nil {
			err = segment.CheckAnalysisVersion(entries, g.Scheme)
		}
		switch _, isCorrupt := errors.AsType[*segment.CorruptionError](err); {
		case isCorrupt || errors.Is(err, syscall.EIO):
			unusable[path] = err
		case err != nil:
			return nil, err
		default:
			files = append(files, openedFile{file, entries})
		}
	}
	for path, cause := range unusable {
		cause = errors.Join(cause, filesystem.Remove(path))
		g.indexer.Logger.Warn("deleted an incomplete or damaged segment file", "path", path, "error", cause)
	}
	return files, nil
}

func (g *Generation) attachFiles(files []openedFile) {
	for _, opened := range files {
		g.attachFile(opened.file, opened.entries, nil)
	}
}

// attachFile takes a nil yielder if requests wait for it.
func (g *Generation) attachFile(file *segment.File, entries []segment.Entry, yielder *pacer.Yielder) {
	var attached catalog.Size
	for _, entry := range entries {
		if org := g.catalog.GetOrg(entry.Org); org != nil {
			attached.Add(g.getTracker(org).attachSegment(entry.Segment, yielder))
		}
	}
	g.registerFile(file, entries)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.scan.done.Add(attached)
}

func (g *Generation) registerFile(file *segment.File, entries []segment.Entry) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.files[file] = entries
	g.needsSweep.Store(true)
}

// attachSegment adds those documents of a segment that are current and not yet indexed. It does
// nothing once the organization's rounds have started, because only they may change its documents.
func (t *tracker) attachSegment(loaded *segment.Segment, yielder *pacer.Yielder) (attached catalog.Size) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.hasStartedRounds {
		return attached
	}
	t.addMissingLocked(loaded, func(_ catalog.Ordinal, entry catalog.Entry) {
		yielder.Yield()
		attached.Add(catalog.Size{DocumentCount: 1, TextBytes: int64(entry.TextBytes)})
	})
	return attached
}

// addMissingLocked adds and visits the documents of loaded that are current and not yet indexed.
func (t *tracker) addMissingLocked(loaded *segment.Segment, visit func(catalog.Ordinal, catalog.Entry)) {
	ordinals := slices.Repeat([]search.Ordinal{search.NoOrdinal}, loaded.GetDocumentCount())
	for i := range ordinals {
		var keyHash, textTimestamp uint64
		if err := loaded.ReadTable(func() { keyHash, textTimestamp = loaded.GetKeyHash(i), loaded.GetTextTimestamp(i) }); err != nil {
			// The next round finds these documents missing, and indexes them.
			t.generation.indexer.Logger.Error("segment is unreadable", "org", t.org.Name, "error", err)
			break
		}
		ordinal, entry, found := t.org.FindDocument(keyHash, keyspace.Timestamp(textTimestamp))
		if found && t.isMissingLocked(ordinal, entry) && !t.isOmitted(ordinal) {
			ordinals[i] = search.Ordinal(ordinal)
			visit(ordinal, entry)
		}
	}
	t.index.Add(loaded, ordinals)
	t.exactView = nil
	t.publishLocked()
}
