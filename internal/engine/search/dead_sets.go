package search

import "sync"

// deadSet is a bitmap of the documents in a prefix of a segment's delete list. Each reader moves the end
// of that prefix to its own view's, which is seldom more than a few deletes away. It is safe for concurrent use.
type deadSet struct {
	mutex     sync.Mutex
	deleted   []uint32
	documents documentSet // nil until the first read
}

// removeDead removes the dead documents of s from documents.
func (s *snapshot) removeDead(documents documentSet) {
	d := &s.dead
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.documents == nil {
		d.documents.ResetEmpty(len(s.ordinals))
	}
	common := min(len(d.deleted), len(s.deleted))
	for _, changed := range [...][]uint32{d.deleted[common:], s.deleted[common:]} {
		for _, document := range changed {
			d.documents.FlipBit(document)
		}
	}
	d.deleted = s.deleted
	documents.RemoveAll(d.documents)
}
