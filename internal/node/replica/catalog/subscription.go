package catalog

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/genswitch/genswitch/internal/base/keyspace"
)

// Subscription is one generation's position in one organization's log, compacted to the set of
// documents whose text changed since. Its size is bounded by the number of documents, whatever the
// number of events. The organization's mutex guards it.
type Subscription struct {
	org     *Org
	pending roaring.Bitmap
	// waiting describes pending, and taken the changes between TakeChanges and AcknowledgeChanges.
	waiting, taken Backlog
	// takenOrdinals is the result of the last TakeChanges, until AcknowledgeChanges. hot holds the ordinals that
	// changed again before an earlier change was acknowledged. Both may be nil.
	takenOrdinals, hot *roaring.Bitmap
}

// Backlog describes the oldest of a set of changes. The zero value is the empty set.
type Backlog struct {
	Timestamp keyspace.Timestamp
	// AppliedAt is on this process's monotonic clock.
	AppliedAt time.Time
}

// IsEmpty reports whether there is no change.
func (b Backlog) IsEmpty() bool { return b.Timestamp == 0 }

// IsAfter reports whether every change is after timestamp: that is, the watermark has reached it.
func (b Backlog) IsAfter(timestamp keyspace.Timestamp) bool {
	return b.IsEmpty() || b.Timestamp > timestamp
}

// GetAge returns how long the oldest change has waited.
func (b Backlog) GetAge() time.Duration {
	if b.IsEmpty() {
		return 0
	}
	return time.Since(b.AppliedAt)
}

// Merge returns the backlog of the union of two sets.
func (b Backlog) Merge(other Backlog) Backlog {
	if b.IsEmpty() {
		return other
	}
	if !other.IsEmpty() {
		b.Timestamp = min(b.Timestamp, other.Timestamp)
		if other.AppliedAt.Before(b.AppliedAt) {
			b.AppliedAt = other.AppliedAt
		}
	}
	return b
}

// Subscribe returns a subscription in which every document is pending since the given timestamp.
func (o *Org) Subscribe(since keyspace.Timestamp) *Subscription {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	subscription := &Subscription{org: o, waiting: Backlog{since, time.Now()}}
	subscription.pending.AddRange(0, uint64(o.documents.length))
	o.subscriptions = append(o.subscriptions, subscription)
	return subscription
}

func (s *Subscription) addLocked(ordinal Ordinal, timestamp keyspace.Timestamp) {
	if !s.pending.CheckedAdd(uint32(ordinal)) || s.takenOrdinals != nil && s.takenOrdinals.Contains(uint32(ordinal)) {
		if s.hot == nil {
			s.hot = roaring.New()
		}
		s.hot.Add(uint32(ordinal))
	}
	if s.waiting.IsAfter(timestamp) {
		s.waiting = s.waiting.Merge(Backlog{timestamp, time.Now()})
	}
}

// AddOrdinals makes documents pending again, since the given timestamp.
func (s *Subscription) AddOrdinals(ordinals []Ordinal, since keyspace.Timestamp) {
	s.org.mutex.Lock()
	defer s.org.mutex.Unlock()
	s.waiting = s.waiting.Merge(Backlog{since, time.Now()})
	for _, ordinal := range ordinals {
		s.pending.Add(uint32(ordinal))
	}
}

// TakeChanges returns the current view and the ordinals whose text may differ from the view of the
// previous call. They count as backlog until AcknowledgeChanges. The caller must not modify them.
func (s *Subscription) TakeChanges() (*View, *roaring.Bitmap) {
	s.org.mutex.Lock()
	defer s.org.mutex.Unlock()
	changed := s.pending
	s.pending, s.waiting, s.taken = roaring.Bitmap{}, Backlog{}, s.taken.Merge(s.waiting)
	s.takenOrdinals = &changed
	return s.org.getViewLocked(), &changed
}

// AcknowledgeChanges records that all taken changes are indexed.
func (s *Subscription) AcknowledgeChanges() {
	s.org.mutex.Lock()
	defer s.org.mutex.Unlock()
	s.taken, s.takenOrdinals = Backlog{}, nil
	if s.hot != nil {
		if s.hot.And(&s.pending); s.hot.IsEmpty() {
			s.hot = nil
		}
	}
}

// ListHotOrdinals returns up to maxCount unacknowledged documents that change faster than their changes are acknowledged.
func (s *Subscription) ListHotOrdinals(maxCount int) []Ordinal {
	s.org.mutex.Lock()
	defer s.org.mutex.Unlock()
	return listOrdinals(s.hot, maxCount)
}

// ListPendingOrdinals returns up to maxCount documents that have changed since TakeChanges.
func (s *Subscription) ListPendingOrdinals(maxCount int) []Ordinal {
	s.org.mutex.Lock()
	defer s.org.mutex.Unlock()
	return listOrdinals(&s.pending, maxCount)
}

func listOrdinals(set *roaring.Bitmap, maxCount int) (ordinals []Ordinal) {
	if set != nil {
		for iterator := set.Iterator(); iterator.HasNext() && len(ordinals) < maxCount; {
			ordinals = append(ordinals, Ordinal(iterator.Next()))
		}
	}
	return ordinals
}

// SetTakenTimestamp records that the index already has every taken change before timestamp.
func (s *Subscription) SetTakenTimestamp(timestamp keyspace.Timestamp) {
	s.org.mutex.Lock()
	defer s.org.mutex.Unlock()
	s.taken.Timestamp = timestamp
}

// GetBacklog returns the changes that are not acknowledged.
func (s *Subscription) GetBacklog() Backlog {
	s.org.mutex.Lock()
	defer s.org.mutex.Unlock()
	return s.taken.Merge(s.waiting)
}

// Cancel ends the subscription.
func (s *Subscription) Cancel() {
	s.org.mutex.Lock()
	defer s.org.mutex.Unlock()
	s.org.subscriptions = slices.DeleteFunc(s.org.subscriptions, func(other *Subscription) bool { return other == s })
}
