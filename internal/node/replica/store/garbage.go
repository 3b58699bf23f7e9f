package store

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/keyspace"
)

// garbageQueue mirrors the garbage table, oldest first. A superseded text stays readable for a
// while, so that a query or an indexer that holds an older catalog view needs no storage snapshot.
type garbageQueue struct {
	mutex sync.Mutex
	items []garbageItem
	// sweepMutex is held to delete or change an existing key of the text table: by a sweep, a
	// relocation, and the removal of a range, whose keys may be written again.
	sweepMutex sync.Mutex
}

type garbageItem struct {
	key TextKey
	// textBytes is the length before compression, or 0 if it is unknown.
	textBytes    uint32
	supersededAt time.Time
}

func (q *garbageQueue) addItems(items ...garbageItem) {
	if len(items) == 0 {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	for _, item := range items {
		item.supersededAt = now
		q.items = append(q.items, item)
	}
}

func (q *garbageQueue) addEncodedKey(encoded []byte) error {
	key, err := decodeTextKey(encoded)
	if err == nil {
		q.addItems(garbageItem{key: key})
	}
	return err
}

// removeRange requires sweepMutex.
func (q *garbageQueue) removeRange(keys keyspace.Range) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.items = slices.DeleteFunc(q.items, func(item garbageItem) bool { return keys.Contains(item.key.Key) })
}

func (q *garbageQueue) takeItems(cutoff time.Time) []garbageItem {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count, _ := slices.BinarySearchFunc(q.items, cutoff, func(item garbageItem, cutoff time.Time) int { return item.supersededAt.Compare(cutoff) })
	taken := q.items[:count]
	q.items = q.items[count:]
	return taken
}

// isSweptUntil reports whether all texts that were superseded before cutoff have been deleted.
func (q *garbageQueue) isSweptUntil(cutoff time.Time) bool {
	q.sweepMutex.Lock()
	defer q.sweepMutex.Unlock()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.items) == 0 || q.items[0].supersededAt.After(cutoff)
}

func (s *Store) loadGarbage() error {
	return s.scanSpan(getRangeSpan(tableGarbage, keyspace.FullRange), func(key, _ []byte) error { return s.garbage.addEncodedKey(key) })
}

// SweepTexts deletes the texts that were superseded before cutoff.
func (s *Store) SweepTexts(cutoff time.Time) error {
	s.garbage.sweepMutex.Lock()
	defer s.garbage.sweepMutex.Unlock()
	for items := range slices.Chunk(s.garbage.takeItems(cutoff), 1024) {
		batch := s.db.NewBatch()
		var err error
		var textBytes int64
		for _, item := range items {
			textBytes += int64(item.textBytes)
			err = errors.Join(err, batch.Delete(item.key.encode(tableTexts), nil), batch.Delete(item.key.encode(tableGarbage), nil))
		}
		if err = errors.Join(err, s.commitBatch(batch), batch.Close()); err != nil {
			return err
		}
		s.sweptBytes.Add(textBytes)
	}
	return nil
}
