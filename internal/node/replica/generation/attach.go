package generation

import (
	"errors"
	"io/fs"
	"slices"
	"strconv"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/load/pressure"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

func (x *Indexer) getPartitionDirectory(partition keyspace.PartitionID) string {
	return x.FS.PathJoin(x.Directory, strconv.FormatUint(uint64(partition), 10))
}

func (x *Indexer) getIndexDirectory(partition keyspace.PartitionID, key Key) string {
	return x.FS.PathJoin(x.getPartitionDirectory(partition), key.formatDirectoryName())
}

// DeleteFiles deletes the files of those generations of a partition that isDropped selects. They
// must be closed.
func (x *Indexer) DeleteFiles(partition keyspace.PartitionID, isDropped func(Key) bool) error {
	names, err := x.FS.List(x.getPartitionDirectory(partition))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if key, parseErr := parseDirectoryName(name); parseErr == nil && isDropped(key) {
			err = errors.Join(err, x.FS.RemoveAll(x.getIndexDirectory(partition, key)))
		}
	}
	return err
}

// ReleaseFiles closes the files of a closed generation, once its views have been released.
func (ix *Index) ReleaseFiles() {
	files, _ := ix.files.listFiles()
	ix.files.removeFiles(files)
}

func (ix *Index) attachFiles(files []*storedFile) {
	for _, file := range files {
		ix.attachFile(file, nil)
		ix.resumeSync(file)
	}
}

// attachFile takes a nil yielder if requests wait for it.
func (ix *Index) attachFile(file *storedFile, yielder *pressure.Yielder) {
	var attached catalog.Size
	for _, entry := range file.entries {
		if org := ix.catalog.GetOrg(entry.Org); org != nil {
			attached.Add(ix.getOrgIndex(org).attachSegment(entry.Segment, yielder))
		}
	}
	ix.files.addFile(file)
	ix.needsSweep.Store(true)
	ix.recordScanProgress(attached, 0)
}

// currentDocument is a document of a segment, with its catalog entry. That is zero for a superseded text.
type currentDocument struct {
	ordinal       catalog.Ordinal
	textBytes     uint32
	textTimestamp keyspace.Timestamp
}

// findDocuments needs no lock: a document that changes afterwards is pending in the subscription.
func (o *orgIndex) findDocuments(loaded *segment.Segment, yielder *pressure.Yielder) []currentDocument {
	documents := make([]currentDocument, loaded.GetDocumentCount())
	loaded.PrefetchIdentities()
	err := loaded.ReadTable(func() {
		var buffer [catalog.MaxLookupCount]catalog.Lookup
		for first := 0; first < len(documents); first += len(buffer) {
			lookups := buffer[:min(len(buffer), len(documents)-first)]
			for i := range lookups {
				yielder.Yield()
				lookups[i] = catalog.Lookup{DocumentHash: loaded.GetKeyHash(first + i), TextTimestamp: keyspace.Timestamp(loaded.GetTextTimestamp(first + i))}
			}
			o.org.FindDocuments(lookups)
			for i, lookup := range lookups {
				if lookup.IsFound && !o.isOmitted(lookup.Ordinal) {
					documents[first+i] = currentDocument{lookup.Ordinal, lookup.TextBytes, lookup.TextTimestamp}
				}
			}
		}
	})
	if err != nil {
		// The next round finds these documents missing, and indexes them.
		o.owner.indexer.Logger.Error("segment is unreadable", "org", o.org.Name, "error", err)
		clear(documents)
	}
	if slices.Contains(documents, currentDocument{}) {
		// The index reads the row and the record of each superseded text.
		loaded.PrefetchTable()
	}
	return documents
}

// attachSegment adds those documents of a segment that are current and not yet indexed. It does
// nothing once the organization's rounds have started, because only they may change its documents.
func (o *orgIndex) attachSegment(loaded *segment.Segment, yielder *pressure.Yielder) catalog.Size {
	return o.attachDocuments(loaded, o.findDocuments(loaded, yielder))
}

func (o *orgIndex) attachDocuments(loaded *segment.Segment, documents []currentDocument) (attached catalog.Size) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.scanChanges != nil {
		o.addMissingLocked(loaded, documents, func(added currentDocument) {
			attached.Add(catalog.Size{DocumentCount: 1, TextBytes: int64(added.textBytes)})
		})
	}
	return attached
}

// addMissingLocked adds and visits the current documents of loaded that are not yet indexed.
func (o *orgIndex) addMissingLocked(loaded *segment.Segment, documents []currentDocument, visit func(currentDocument)) {
	ordinals := slices.Repeat([]search.Ordinal{search.NoOrdinal}, len(documents))
	for i, document := range documents {
		if document.textTimestamp != 0 && o.isMissingLocked(document.ordinal, document.textTimestamp) {
			ordinals[i] = search.Ordinal(document.ordinal)
			visit(document)
		}
	}
	o.index.Add(loaded, ordinals)
	o.exactView = nil
	o.publishLocked()
}
