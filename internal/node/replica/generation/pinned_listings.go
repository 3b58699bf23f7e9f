package generation

import (
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/node/replica/generation/build"
)

// pinnedListings keeps the segments that a node has listed readable while they are being fetched. A searched organization
// merges a fifth of them during one copy, and the receiver could only fetch the results in addition.
type pinnedListings struct {
	mutex    sync.Mutex
	listings []*pinnedListing
}

type pinnedListing struct {
	index    *Index
	segments map[segmentID]*segment.Segment
	files    *fileVersion
	// expiry fires after build.CopyTimeout without a request for one of segments.
	expiry *time.Timer
}

// addListing takes over files, which were pinned before entries were listed.
func (p *pinnedListings) addListing(ix *Index, files *fileVersion, entries []segment.Entry) {
	added := &pinnedListing{index: ix, segments: map[segmentID]*segment.Segment{}, files: files}
	for _, entry := range entries {
		added.segments[getSegmentID(entry)] = entry.Segment
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.listings, added.expiry = append(p.listings, added), time.AfterFunc(build.CopyTimeout, func() {
		p.mutex.Lock()
		p.listings = slices.DeleteFunc(p.listings, func(other *pinnedListing) bool { return other == added })
		p.mutex.Unlock()
		files.release()
	})
}

// hasListing reports whether a peer may be fetching the segments of ix.
func (p *pinnedListings) hasListing(ix *Index) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.ContainsFunc(p.listings, func(listing *pinnedListing) bool { return listing.index == ix })
}

// findSegments returns those of ids that a listing of ix has, and the pins that the caller must release.
func (p *pinnedListings) findSegments(ix *Index, ids []segmentID) (found map[segmentID]*segment.Segment, pins []*fileVersion) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	found = map[segmentID]*segment.Segment{}
	for _, listing := range p.listings {
		isUsed := listing.index == ix && slices.ContainsFunc(ids, func(id segmentID) bool { return listing.segments[id] != nil })
		if !isUsed || !listing.expiry.Stop() {
			continue
		}
		listing.expiry.Reset(build.CopyTimeout)
		pins = append(pins, listing.files.addReference())
		for _, id := range ids {
			if listed := listing.segments[id]; listed != nil {
				found[id] = listed
			}
		}
	}
	return found, pins
}

// addReference requires that v has one.
func (v *fileVersion) addReference() *fileVersion {
	v.set.mutex.Lock()
	defer v.set.mutex.Unlock()
	v.referenceCount++
	return v
}
