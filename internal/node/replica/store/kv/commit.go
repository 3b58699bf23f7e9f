package kv

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"
)

// maxDeferredBytes holds about 60 edits, whose insertion takes under a millisecond.
const maxDeferredBytes = 32 << 10

// deferredWrites is the small batches that count as committed, but are not in the memtable yet. Inserted alone, each would
// find the skiplist out of the CPU caches. Every operation that could observe the difference calls insertAll first.
type deferredWrites struct {
	// isFlushing lasts until a flush succeeds. Writes may stall meanwhile, and no read must have to wait for that.
	isFlushing atomic.Bool

	mutex sync.Mutex
	// batch is nil if there are none.
	batch     *pebble.Batch
	keyHashes map[uint64]struct{}
}

func (w *deferredWrites) addBatch(db *pebble.DB, added *pebble.Batch) (isDeferred bool, _ error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if added.Len() > maxDeferredBytes || w.isFlushing.Load() {
		return false, w.insertAllLocked()
	}
	for reader := added.Reader(); len(reader) > 0; {
		kind, key, _, _, err := reader.Next()
		if err != nil || kind == pebble.InternalKeyKindRangeDelete {
			return false, w.insertAllLocked()
		}
		w.keyHashes[xxh3.Hash(key)] = struct{}{}
	}
	if w.batch == nil {
		w.batch = db.NewBatch()
	}
	if err := w.batch.Apply(added, nil); err != nil || w.batch.Len() < maxDeferredBytes {
		return true, err
	}
	return true, w.insertAllLocked()
}

func (w *deferredWrites) insertAll() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.insertAllLocked()
}

func (w *deferredWrites) insertAllLocked() error {
	if w.batch == nil {
		return nil
	}
	if err := w.batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	inserted := w.batch
	w.batch = nil
	clear(w.keyHashes)
	return inserted.Close()
}

func (w *deferredWrites) insertIfWritten(key []byte) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if _, isWritten := w.keyHashes[xxh3.Hash(key)]; isWritten {
		return w.insertAllLocked()
	}
	return nil
}

// NewBatch returns a batch for CommitBatch.
func (d *DB) NewBatch() *pebble.Batch { return d.database.NewBatch() }

// NewIndexedBatch returns a batch for CommitBatch, which can be read through WrapReader.
func (d *DB) NewIndexedBatch() *pebble.Batch { return d.database.NewIndexedBatch() }

// CommitBatch makes batch visible to all later reads. It does not sync. pebble.Batch.Commit would overtake the deferred writes.
func (d *DB) CommitBatch(batch *pebble.Batch) error {
	if isDeferred, err := d.deferred.addBatch(d.database, batch); isDeferred || err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

// Get includes the deferred writes.
func (d *DB) Get(key []byte) ([]byte, io.Closer, error) { return d.WrapReader(d.database).Get(key) }

// NewIter includes the deferred writes.
func (d *DB) NewIter(options *pebble.IterOptions) (*pebble.Iterator, error) {
	return d.WrapReader(d.database).NewIter(options)
}

// NewIterWithContext includes the deferred writes.
func (d *DB) NewIterWithContext(ctx context.Context, options *pebble.IterOptions) (*pebble.Iterator, error) {
	return d.WrapReader(d.database).NewIterWithContext(ctx, options)
}

// NewSnapshot includes the deferred writes.
func (d *DB) NewSnapshot() *pebble.Snapshot {
	if err := d.deferred.insertAll(); err != nil {
		d.ReportFailure(err)
	}
	return d.database.NewSnapshot()
}

// Set follows the deferred writes.
func (d *DB) Set(key, value []byte, options *pebble.WriteOptions) error {
	return errors.Join(d.deferred.insertAll(), d.database.Set(key, value, options))
}

// Delete follows the deferred writes.
func (d *DB) Delete(key []byte, options *pebble.WriteOptions) error {
	return errors.Join(d.deferred.insertAll(), d.database.Delete(key, options))
}

// CurrentReader includes the deferred writes.
type CurrentReader struct {
	pebble.Reader
	deferred *deferredWrites
}

// WrapReader must be used for every read through an indexed batch.
func (d *DB) WrapReader(source pebble.Reader) CurrentReader {
	return CurrentReader{source, &d.deferred}
}

// Get implements pebble.Reader.
func (r CurrentReader) Get(key []byte) ([]byte, io.Closer, error) {
	if err := r.deferred.insertIfWritten(key); err != nil {
		return nil, nil, err
	}
	return r.Reader.Get(key)
}

// NewIter implements pebble.Reader.
func (r CurrentReader) NewIter(options *pebble.IterOptions) (*pebble.Iterator, error) {
	return r.NewIterWithContext(context.Background(), options)
}

// NewIterWithContext implements pebble.Reader.
func (r CurrentReader) NewIterWithContext(ctx context.Context, options *pebble.IterOptions) (*pebble.Iterator, error) {
	if err := r.deferred.insertAll(); err != nil {
		return nil, err
	}
	return r.Reader.NewIterWithContext(ctx, options)
}
