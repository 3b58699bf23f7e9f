package catalog

import (
	"math"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/genswitch/genswitch/internal/base/grant"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/load/pressure"
)

const (
	// minIndexedDocuments is the size below which checking every match costs less than an index.
	minIndexedDocuments = 128
	// From minPreparedDocuments on, an organization has its index before it is searched. Searches without it take several
	// times as long, so the first ones would saturate the node. A smaller one's first search starts a build of a few milliseconds.
	minPreparedDocuments = 1 << 14
	// A principal is common, and has a bitmap in place of a list, if more than one document in commonShare allows it.
	commonShare = 32
	// A search has the index built again after one grant for every documentsPerRecentGrant documents. Writes do so after
	// unsearchedFactor times as many if the index is prepared, and drop it after abandonFactor times as many.
	documentsPerRecentGrant         = 32
	minRecentGrants                 = 512
	unsearchedFactor, abandonFactor = 3, 4
	// grantLists.minSetSize is minSetSize, and 1 more for every documentsPerSetElement documents.
	minSetSize, documentsPerSetElement = 16, 8192
	// A longer allow list is recorded as one grant to anyPrincipal, so the rate of builds does not grow with the width of ACLs.
	maxRecordedListBytes             = 16
	anyPrincipal         principalID = math.MaxUint32
)

// grantBuildSlots leaves half of the processors to requests when many organizations get their first
// query at once, as after a restart or a bulk load.
var grantBuildSlots = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))

// lastGrantsVersion is the version of the newest grantLists of the process.
var lastGrantsVersion atomic.Uint64

// grantLists is the documents that allow each principal at one revision. It is immutable.
type grantLists struct {
	revision keyspace.Timestamp
	version  uint64
	// minSetSize is the number of ordinals from which a grant.Set costs a search less than listing them. It is also
	// the step in which the recent ones of a set grow, since each step makes searches translate the set again.
	minSetSize int
	// The list of principal i is ordinals[starts[i]:starts[i+1]].
	starts   []uint32
	ordinals []uint32
	common   map[principalID]*grantBitmap
}

// grantBitmap has a bit for each ordinal.
type grantBitmap struct {
	words []uint64
	count uint32
}

func setBit(words []uint64, ordinal Ordinal) { words[ordinal/64] |= 1 << (ordinal % 64) }

func (v *View) getBitmapLength() int { return (int(v.documents.length) + 63) / 64 }

// grantIndex finds the documents that allow a principal. Nothing is ever removed from it between
// builds, so it names a superset of the readable documents of every view from lists.revision on.
// A small organization has one only while it is searched. Org.mutex guards it.
type grantIndex struct {
	// lists is nil during the first build.
	lists *grantLists
	// recent holds the grants since lists.revision, and sinceBuild those since the view of the running build.
	recent, sinceBuild recentGrants
	releases           nameReleases
}

// recentGrants has an append-only list of ordinals for each principal.
type recentGrants struct {
	count    int
	ordinals map[principalID][]uint32
}

func (g *recentGrants) addGrant(id principalID, ordinal Ordinal) {
	if g.count++; g.ordinals == nil {
		g.ordinals = map[principalID][]uint32{}
	}
	g.ordinals[id] = append(g.ordinals[id], uint32(ordinal))
}

func (o *Org) getRecentGrantLimitLocked() int {
	return max(int(o.size.DocumentCount)/documentsPerRecentGrant, minRecentGrants)
}

// recordGrantsLocked must be called whenever a document is created or gets another ACL.
func (o *Org) recordGrantsLocked(ordinal Ordinal, allow principalList) {
	if o.prepareGrantsLocked(); o.grants == nil {
		return
	}
	addGrant := func(id principalID) {
		if o.grants.recent.addGrant(id, ordinal); o.isBuildingGrants {
			o.grants.sinceBuild.addGrant(id, ordinal)
		}
	}
	if len(allow) > maxRecordedListBytes {
		addGrant(anyPrincipal)
		allow = nil
	}
	for id := range allow.listIDs {
		addGrant(id)
	}
	if o.grants.recent.count > abandonFactor*o.getRecentGrantLimitLocked() {
		o.grants = nil
	}
}

// getGrants returns the lists of the index, and appends the recent grants of each of subject.ids and of anyPrincipal to buffer.
// They lack the grants from before lastRelease. It starts a build in the background if one is due.
func (o *Org) getGrants(subject *Subject, buffer [][]uint32) (lists *grantLists, recent [][]uint32, lastRelease keyspace.Timestamp) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.startDueGrantBuildLocked(1)
	for _, id := range subject.ids {
		buffer = append(buffer, o.grants.recent.ordinals[id])
	}
	return o.grants.lists, append(buffer, o.grants.recent.ordinals[anyPrincipal]), o.grants.releases.findLastRelease(subject.names)
}

// prepareGrants must follow any change of the catalog that drops or bypasses the indexes of its organizations.
func (c *Catalog) prepareGrants() {
	for _, org := range c.GetOrgs() {
		org.mutex.Lock()
		org.prepareGrantsLocked()
		org.mutex.Unlock()
	}
}

func (o *Org) prepareGrantsLocked() {
	if !o.isLoading && o.size.DocumentCount >= minPreparedDocuments {
		o.startDueGrantBuildLocked(unsearchedFactor)
	}
}

// startDueGrantBuildLocked starts a build if there are no lists, or over limitFactor times the limit of recent grants.
func (o *Org) startDueGrantBuildLocked(limitFactor int) {
	if o.grants == nil {
		o.grants = &grantIndex{}
	}
	if o.isBuildingGrants || o.grants.lists != nil && o.grants.recent.count <= limitFactor*o.getRecentGrantLimitLocked() {
		return
	}
	// A first build must not leave the cores to searches that are slow because they lack it.
	var yielder *pressure.Yielder
	if o.isBuildingGrants = true; o.grants.lists != nil {
		yielder = &pressure.Yielder{}
	}
	go o.buildGrants(o.grants, func(view *View) *grantLists { return view.buildGrantLists(yielder) })
}

// buildGrants takes its view only once it has a slot, and does nothing if index has been dropped by then.
func (o *Org) buildGrants(index *grantIndex, buildLists func(*View) *grantLists) {
	grantBuildSlots <- struct{}{}
	defer func() { <-grantBuildSlots }()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.grants == index {
		view := o.getViewLocked()
		index.sinceBuild = recentGrants{}
		o.mutex.Unlock()
		lists := buildLists(view)
		o.mutex.Lock()
		*index = grantIndex{lists: lists, recent: index.sinceBuild, releases: index.releases}
	}
	o.isBuildingGrants = false
	o.prepareGrantsLocked()
}

func (v *View) visitGrants(yielder *pressure.Yielder, visit func(principalID, Ordinal)) {
	for ordinal := range Ordinal(v.documents.length) {
		yielder.Yield()
		_, encoded := v.documents.getSlot(uint32(ordinal))
		allow, _, _ := payload(encoded).cutACL()
		for id := range allow.listIDs {
			visit(id, ordinal)
		}
	}
}

// buildGrantLists is a counting sort by principal.
func (v *View) buildGrantLists(yielder *pressure.Yielder) *grantLists {
	var counts []uint32
	v.visitGrants(yielder, func(id principalID, _ Ordinal) {
		if missing := int(id) + 1 - len(counts); missing > 0 {
			counts = append(counts, make([]uint32, missing)...)
		}
		counts[id]++
	})
	lists := &grantLists{revision: v.Revision, starts: make([]uint32, len(counts)+1), common: map[principalID]*grantBitmap{}}
	lists.version, lists.minSetSize = lastGrantsVersion.Add(1), minSetSize+int(v.Size.DocumentCount/documentsPerSetElement)
	for id, count := range counts {
		if int64(count) > v.Size.DocumentCount/commonShare {
			lists.common[principalID(id)], counts[id] = &grantBitmap{make([]uint64, v.getBitmapLength()), count}, 0
		}
		lists.starts[id+1] = lists.starts[id] + counts[id]
	}
	lists.ordinals = make([]uint32, lists.starts[len(counts)])
	v.visitGrants(yielder, func(id principalID, ordinal Ordinal) {
		if counts[id] > 0 {
			lists.ordinals[lists.starts[id+1]-counts[id]] = uint32(ordinal)
			counts[id]--
		} else {
			setBit(lists.common[id].words, ordinal)
		}
	})
	return lists
}

func (l *grantLists) getList(id principalID) []uint32 {
	if int(id)+1 >= len(l.starts) {
		return nil
	}
	return l.ordinals[l.starts[id]:l.starts[id+1]]
}

func (l *grantLists) hasGrant(id principalID, ordinal Ordinal) bool {
	if bitmap := l.common[id]; bitmap != nil {
		return int(ordinal/64) < len(bitmap.words) && bitmap.words[ordinal/64]>>(ordinal%64)&1 != 0
	}
	_, isListed := slices.BinarySearch(l.getList(id), uint32(ordinal))
	return isListed
}

// GetGrants implements grant.Source.
func (m *Matcher) GetGrants() *grant.Snapshot {
	v, ids := m.view, m.subject.ids
	if v.Size.DocumentCount < minIndexedDocuments {
		return nil
	}
	lists, recent, lastRelease := v.org.getGrants(m.subject, make([][]uint32, 0, 16))
	if lists == nil || lists.revision > v.Revision {
		return nil
	}
	m.grants = grant.Snapshot{Version: lists.version, Sets: make([]grant.Set, 0, min(len(ids), 8))}
	for i, ordinals := range recent {
		id := anyPrincipal
		if i < len(ids) {
			id = ids[i]
		}
		set := grant.Set{Principal: uint32(id), Ordinals: lists.getList(id), Recent: ordinals[:len(ordinals)-len(ordinals)%lists.minSetSize]}
		if bitmap := lists.common[id]; bitmap != nil {
			if set.Bitmap = bitmap.words; int64(bitmap.count) > v.Size.DocumentCount*3/4 {
				return nil
			}
		}
		if m.grants.Ordinals = append(m.grants.Ordinals, ordinals[len(set.Recent):]...); set.Bitmap != nil ||
			len(set.Ordinals)+len(set.Recent) >= lists.minSetSize {
			m.grants.Sets = append(m.grants.Sets, set)
		} else {
			m.grants.Ordinals = append(m.grants.Ordinals, set.Ordinals...)
		}
	}
	m.grantsTimestamp = max(m.grantsTimestamp, lists.revision, lastRelease)
	return &m.grants
}

// CanRead reports whether a document has ordinal, and the user may read it.
func (m *Matcher) CanRead(ordinal uint32) bool {
	id, encoded := m.view.documents.getSlot(ordinal)
	return m.passesACL(Ordinal(ordinal), id, encoded)
}
