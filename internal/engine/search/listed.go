package search

import (
	"cmp"
	"math"
	"slices"
)

const (
	// postingsPerListedDocument is the number of postings that can be searched for the cost of
	// listing one document, locating it and probing the terms in it.
	postingsPerListedDocument = 32
	minListedDocuments        = 8
)

// estimatePostingCount returns the number of postings that drive a search which nothing prunes.
func (l *Lookup) estimatePostingCount() (total int) {
	for i, source := range l.view.sources {
		sum, rarestRequired := 0, math.MaxInt
		if l.query.matchesUnscored || l.query.scoredPrefixCount > 0 {
			sum = source.GetDocumentCount()
		}
		for index := range l.query.scoredCount {
			count := l.getPostings(i)[index].DocumentCount
			if sum += count; l.query.terms[index].isRequired {
				rarestRequired = min(rarestRequired, count)
			}
		}
		total += min(sum, rarestRequired)
	}
	return total
}

// locateListed returns the sorted addresses, as segment index and document, of the documents that
// listAccepted names. isComplete is false if the search has to be driven by postings instead.
func (l *Lookup) locateListed(listAccepted func(int) ([]Ordinal, bool)) (addresses []uint64, isComplete bool) {
	if listAccepted == nil {
		return nil, false
	}
	maxCount := l.estimatePostingCount() / postingsPerListedDocument
	if maxCount < minListedDocuments {
		return nil, false
	}
	ordinals, isComplete := listAccepted(maxCount)
	if !isComplete {
		return nil, false
	}
	addresses = make([]uint64, len(ordinals))
	for i, ordinal := range ordinals {
		if addresses[i], isComplete = l.view.locateDocument(ordinal); !isComplete {
			return nil, false
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses), true
}

// locateDocument uses the index's current location of ordinal, and so fails for a document that has
// been changed or merged since the view was taken.
func (v *View) locateDocument(ordinal Ordinal) (address uint64, found bool) {
	current := v.locations.loadLocation(ordinal)
	slot, document := current.slot, current.document
	index, found := slices.BinarySearchFunc(v.segments, slot, func(s snapshot, slot uint32) int { return cmp.Compare(s.slot, slot) })
	if !found {
		return 0, false
	}
	s := &v.segments[index]
	return uint64(index)<<32 | uint64(document), int(document) < len(s.ordinals) && s.ordinals[document] == ordinal && s.isLive(document)
}

// searchListed considers the documents of s.listed.
func (s *searcher) searchListed() error {
	s.bounded = s.bounded[:0]
	for bound, addresses := sumBounds(s.lists), s.listed; len(addresses) > 0; addresses = addresses[1:] {
		s.bounded = append(s.bounded, pendingDocument{s.sourceIndex, uint32(addresses[0]), bound})
	}
	return s.addPending(s.probeDocuments(s.lists, nil))
}
