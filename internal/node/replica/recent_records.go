package replica

import (
	"slices"
	"sync"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

const recentRecordCount = 128

// recentRecords relates the indexes of the last records to their positions. It is safe for concurrent use.
type recentRecords struct {
	mutex sync.Mutex
	// previousClocks has, at index%recentRecordCount, the clock before each record in (firstIndex, lastIndex].
	previousClocks        [recentRecordCount]keyspace.Timestamp
	firstIndex, lastIndex uint64
	// generalIndex is that of the last record that may have changed more than the catalog's views of its organizations.
	generalIndex uint64
}

// resetRecords starts at a state that was loaded.
func (r *recentRecords) resetRecords(appliedIndex uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.firstIndex, r.lastIndex, r.generalIndex = appliedIndex, appliedIndex, appliedIndex
}

// addRecord precedes the record's first visible change.
func (r *recentRecords) addRecord(index uint64, record *pb.Record, previousClock keyspace.Timestamp) {
	isGeneral := len(record.Operations) == 0 || record.Configuration != nil || record.Restore != nil || record.Split != nil || record.Cut != nil ||
		slices.ContainsFunc(record.Operations, isErasure)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.previousClocks[index%recentRecordCount], r.lastIndex = previousClock, index
	if r.firstIndex = max(r.firstIndex+recentRecordCount, index) - recentRecordCount; isGeneral {
		r.generalIndex = index
	}
}

// getLastIndex returns that of the last record whose changes a read may have seen.
func (r *recentRecords) getLastIndex() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.lastIndex
}

// findIndex returns an index at or after the record that wrote timestamp, and at or after every general record.
func (r *recentRecords) findIndex(timestamp keyspace.Timestamp) uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := r.lastIndex
	for index > max(r.firstIndex, r.generalIndex) && r.previousClocks[index%recentRecordCount] >= timestamp {
		index--
	}
	return index
}

// findClock returns a position up to which all writes are at or before index, or 0. clock is that of any earlier state.
func (r *recentRecords) findClock(index uint64, clock keyspace.Timestamp) keyspace.Timestamp {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case index >= r.lastIndex:
		return clock
	case index >= r.firstIndex:
		return r.previousClocks[(index+1)%recentRecordCount]
	}
	return 0
}
