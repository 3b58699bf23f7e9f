package search

import (
	"sync"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

// deadSets has bitmaps of the documents and chunks in a prefix of a segment's delete list. Each reader moves the end
// of that prefix to its own view's, which is seldom more than a few deletes away. It is safe for concurrent use.
type deadSets struct {
	mutex     sync.Mutex
	deleted   []uint32
	documents documentSet // nil until the first read
	chunks    documentSet // empty unless the segment is extended
}

// readSets calls read with the dead documents and chunks of source. The segment must be readable.
func (d *deadSets) readSets(source *snapshot, read func(documents, chunks documentSet)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	s := source.segment
	if d.documents == nil {
		d.documents.ResetEmpty(s.GetDocumentCount())
		d.chunks.ResetEmpty(int(s.GetChunkCount()+segment.ChunkBlockSize-1) &^ (segment.ChunkBlockSize - 1))
	}
	common := min(len(d.deleted), len(source.deleted))
	for _, changed := range [...][]uint32{d.deleted[common:], source.deleted[common:]} {
		for _, document := range changed {
			if d.documents.FlipBit(document); !s.IsExtended() {
				continue
			}
			for chunk, end := s.GetFirstChunk(document), s.GetFirstChunk(document+1); chunk < end; chunk++ {
				d.chunks.FlipBit(chunk)
			}
		}
	}
	d.deleted = source.deleted
	read(d.documents, d.chunks)
}
