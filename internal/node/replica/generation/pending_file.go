package generation

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/load/pacer"
)

// pendingFile is a segment file that is being written under a temporary name.
type pendingFile struct {
	filesystem          vfs.FS
	path, temporaryPath string
	// isFirst means that the generation's directory may not be durable yet.
	isFirst bool
}

// newPendingFile returns a usable value even with an error, so that the caller can discard it.
func (g *Generation) newPendingFile() (*pendingFile, error) {
	filesystem := g.indexer.FS
	g.mutex.Lock()
	path := filesystem.PathJoin(g.directory, fmt.Sprintf("%016x%s", g.nextFileNumber, fileSuffix))
	g.nextFileNumber++
	isFirst := len(g.files) == 0
	g.mutex.Unlock()
	return &pendingFile{filesystem, path, path + ".tmp", isFirst}, filesystem.MkdirAll(g.directory, 0o700)
}

func (f *pendingFile) writeData(write func(vfs.File) error) error {
	output, err := f.filesystem.Create(f.temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(write(output), output.Sync(), output.Close())
}

func (f *pendingFile) syncPath(open func(string) (vfs.File, error), path string) error {
	opened, err := open(path)
	if err != nil {
		return err
	}
	return errors.Join(opened.Sync(), opened.Close())
}

// syncData syncs a file that a worker process wrote.
func (f *pendingFile) syncData() error {
	return f.syncPath(func(path string) (vfs.File, error) { return f.filesystem.Open(path) }, f.temporaryPath)
}

// commitAndOpen gives the synced file its name, durably, and maps it. It verifies every segment,
// which also maps their pages, so the first queries are as fast as later ones.
func (f *pendingFile) commitAndOpen() (*segment.File, []segment.Entry, error) {
	err := f.filesystem.Rename(f.temporaryPath, f.path)
	levelCount := 1
	if f.isFirst {
		levelCount = 3
	}
	for path := f.path; err == nil && levelCount > 0; levelCount-- {
		path = f.filesystem.PathDir(path)
		err = f.syncPath(f.filesystem.OpenDir, path)
	}
	if err != nil {
		return nil, nil, err
	}
	file, entries, err := segment.OpenFile(f.path)
	for _, entry := range entries {
		err = errors.Join(err, entry.Segment.Read(func() error { return nil }))
		// The gate asks again, by when the IDs may have left the page cache.
		entry.Segment.HasMatchingKeyHashes()
	}
	return file, entries, err
}

// discard deletes whatever exists of the file. What it cannot delete, the next load does.
func (f *pendingFile) discard() {
	_, _ = f.filesystem.Remove(f.temporaryPath), f.filesystem.Remove(f.path)
}

// attachPendingFile commits a synced file and attaches its segments.
func (g *Generation) attachPendingFile(pending *pendingFile) ([]segment.Entry, error) {
	file, entries, err := pending.commitAndOpen()
	if err != nil {
		return nil, err
	}
	g.attachFile(file, entries, &pacer.Yielder{})
	return entries, nil
}

// writeFile durably writes entries to a new file and maps it. It returns the copies in the same order.
func (g *Generation) writeFile(entries []segment.Entry) (file *segment.File, copies []segment.Entry, err error) {
	pending, err := g.newPendingFile()
	if err == nil {
		err = pending.writeData(func(output vfs.File) error { return segment.WriteFile(output, entries) })
	}
	if err == nil {
		file, copies, err = pending.commitAndOpen()
	}
	if err != nil {
		pending.discard()
	}
	return file, copies, err
}
