package catalog

import (
	"math"
	"runtime"
	"slices"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/load/pressure"
)

const (
	// minIndexedDocuments is the size below which checking every match costs less than an index.
	minIndexedDocuments = 128
	// A principal is common, and has a bitmap in place of a list, if more than one document in commonShare allows it.
	commonShare = 32
	// The index is built again after one grant for every documentsPerRecentGrant documents, and
	// dropped after abandonFactor times as many.
	documentsPerRecentGrant = 32
	minRecentGrants         = 512
	abandonFactor           = 4
	// A longer allow list is recorded as one grant to anyPrincipal, so the rate of builds does not grow with the width of ACLs.
	maxRecordedListBytes             = 16
	anyPrincipal         principalID = math.MaxUint32
)

// grantBuildSlots leaves half of the processors to requests when many organizations get their first
// query at once, as after a restart or a bulk load.
var grantBuildSlots = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))

// grant says that a document's ACL allowed a principal at some time.
type grant struct {
	principal principalID
	ordinal   Ordinal
}

func (g grant) appliesTo(subject *Subject) bool {
	return g.principal == anyPrincipal || subject.holdsID(g.principal)
}

// grantLists is the documents that allow each principal at one revision. It is immutable.
type grantLists struct {
	revision keyspace.Timestamp
	// The list of principal i is ordinals[starts[i]:starts[i+1]].
	starts   []uint32
	ordinals []Ordinal
	common   map[principalID]*grantBitmap
}

// grantBitmap has a bit for each ordinal.
type grantBitmap struct {
	words []uint64
	count uint32
}

func setBit(words []uint64, ordinal Ordinal) { words[ordinal/64] |= 1 << (ordinal % 64) }

func (v *View) getBitmapLength() int { return (int(v.documents.length) + 63) / 64 }

// grantIndex finds the documents of a user who reads few. Nothing is ever removed from it between
// builds, so it names a superset of the readable documents of every view from lists.revision on.
// An organization has one only while it is searched. Org.mutex guards it.
type grantIndex struct {
	// lists is nil during the first build.
	lists *grantLists
	// recent holds the grants since lists.revision. It is append-only.
	recent []grant
}

func (o *Org) getRecentGrantLimitLocked() int {
	return max(int(o.size.DocumentCount)/documentsPerRecentGrant, minRecentGrants)
}

// recordGrantsLocked must be called whenever a document is created or gets another ACL.
func (o *Org) recordGrantsLocked(ordinal Ordinal, allow principalList) {
	if o.grants == nil {
		return
	}
	if len(allow) > maxRecordedListBytes {
		o.grants.recent, allow = append(o.grants.recent, grant{anyPrincipal, ordinal}), nil
	}
	for id := range allow.listIDs {
		o.grants.recent = append(o.grants.recent, grant{id, ordinal})
	}
	if len(o.grants.recent) > abandonFactor*o.getRecentGrantLimitLocked() {
		o.grants = nil
	}
}

// getGrants returns the state of the index, and starts a build in the background if one is due.
func (o *Org) getGrants() (*grantLists, []grant) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.grants == nil {
		o.grants = &grantIndex{}
	}
	if !o.isBuildingGrants && (o.grants.lists == nil || len(o.grants.recent) > o.getRecentGrantLimitLocked()) {
		o.isBuildingGrants = true
		go o.buildGrants(o.grants)
	}
	return o.grants.lists, o.grants.recent
}

// buildGrants takes its view only once it has a slot, and does nothing if index has been dropped by then.
func (o *Org) buildGrants(index *grantIndex) {
	grantBuildSlots <- struct{}{}
	defer func() { <-grantBuildSlots }()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.grants == index {
		view, coveredCount := o.getViewLocked(), len(index.recent)
		o.mutex.Unlock()
		lists := view.buildGrantLists()
		o.mutex.Lock()
		*index = grantIndex{lists, slices.Clone(index.recent[coveredCount:])}
	}
	o.isBuildingGrants = false
}

func (v *View) visitGrants(visit func(grant)) {
	var yielder pressure.Yielder
	for ordinal := range Ordinal(v.documents.length) {
		yielder.Yield()
		_, encoded := v.documents.getSlot(uint32(ordinal))
		allow, _, _ := payload(encoded).cutACL()
		for id := range allow.listIDs {
			visit(grant{id, ordinal})
		}
	}
}

// buildGrantLists is a counting sort by principal.
func (v *View) buildGrantLists() *grantLists {
	var counts []uint32
	v.visitGrants(func(next grant) {
		if missing := int(next.principal) + 1 - len(counts); missing > 0 {
			counts = append(counts, make([]uint32, missing)...)
		}
		counts[next.principal]++
	})
	lists := &grantLists{revision: v.Revision, starts: make([]uint32, len(counts)+1), common: map[principalID]*grantBitmap{}}
	for id, count := range counts {
		if int64(count) > v.Size.DocumentCount/commonShare {
			lists.common[principalID(id)], counts[id] = &grantBitmap{make([]uint64, v.getBitmapLength()), count}, 0
		}
		lists.starts[id+1] = lists.starts[id] + counts[id]
	}
	lists.ordinals = make([]Ordinal, lists.starts[len(counts)])
	v.visitGrants(func(next grant) {
		if counts[next.principal] > 0 {
			lists.ordinals[lists.starts[next.principal+1]-counts[next.principal]] = next.ordinal
			counts[next.principal]--
		} else {
			setBit(lists.common[next.principal].words, next.ordinal)
		}
	})
	return lists
}

func (l *grantLists) getList(id principalID) []Ordinal {
	if int(id)+1 >= len(l.starts) {
		return nil
	}
	return l.ordinals[l.starts[id]:l.starts[id+1]]
}

// getGrants returns nil if the view has no usable index.
func (v *View) getGrants() (*grantLists, []grant) {
	if v.Size.DocumentCount >= minIndexedDocuments {
		if lists, recent := v.org.getGrants(); lists != nil && lists.revision <= v.Revision {
			return lists, recent
		}
	}
	return nil, nil
}

// ListReadable returns every document that subject can read, possibly repeated. isComplete is false,
// and the list empty, if that would mean checking more than maxCount documents or the index is not ready.
func (v *View) ListReadable(subject *Subject, maxCount int) (ordinals []Ordinal, isComplete bool) {
	lists, recent := v.getGrants()
	if lists == nil {
		return nil, false
	}
	for _, id := range subject.ids {
		maxCount -= len(lists.getList(id))
		if lists.common[id] != nil || maxCount < 0 {
			return nil, false
		}
	}
	for _, next := range recent {
		if next.appliesTo(subject) {
			if ordinals = append(ordinals, next.ordinal); len(ordinals) > maxCount {
				return nil, false
			}
		}
	}
	for _, id := range subject.ids {
		ordinals = append(ordinals, lists.getList(id)...)
	}
	return slices.DeleteFunc(ordinals, func(ordinal Ordinal) bool {
		document := v.GetDocument(ordinal)
		return !subject.CanRead(&document)
	}), true
}

// MaskReadable returns, in buffer, a bitmap of ordinals that has at least the documents that subject
// can read. It returns nil if that takes more than maxWriteCount writes to the bitmap, one principal
// allows most documents, or the index is not ready.
func (v *View) MaskReadable(subject *Subject, maxWriteCount int, buffer []uint64) []uint64 {
	lists, recent := v.getGrants()
	if lists == nil {
		return nil
	}
	writeCount := v.getBitmapLength() + len(recent)
	for _, id := range subject.ids {
		if bitmap := lists.common[id]; bitmap == nil {
			writeCount += len(lists.getList(id))
		} else if writeCount += len(bitmap.words); int64(bitmap.count) > v.Size.DocumentCount/2 {
			return nil
		}
	}
	if writeCount > maxWriteCount {
		return nil
	}
	// A table never shrinks while it has documents, so the lists' ordinals are within this view's.
	mask := append(buffer[:0], make([]uint64, v.getBitmapLength())...)
	for _, id := range subject.ids {
		for _, ordinal := range lists.getList(id) {
			setBit(mask, ordinal)
		}
		if bitmap := lists.common[id]; bitmap != nil {
			for i, word := range bitmap.words {
				mask[i] |= word
			}
		}
	}
	for _, next := range recent {
		if next.appliesTo(subject) && uint32(next.ordinal) < v.documents.length {
			setBit(mask, next.ordinal)
		}
	}
	return mask
}
