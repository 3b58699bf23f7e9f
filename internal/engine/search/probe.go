package search

import (
	"slices"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

// minPrefetchedProbes is the number of documents from which a list of titles is prefetched.
const minPrefetchedProbes = 4

// From minSpreadPerBlock documents for each block, spreading the impacts over an array costs less than seeking.
const minSpreadPerBlock = 4

// probeDocuments completes the bounds of s.bounded with the lists that were not accumulated, the
// cheapest first, and makes the documents that reach threshold pending. They are what remains of
// scannedCount documents.
func (s *searcher) probeDocuments(threshold, scannedCount int) error {
	documents, minBound := s.bounded, threshold-s.probedBound
	if s.usesMatchSet {
		documents = slices.DeleteFunc(documents, func(next boundedDocument) bool { return s.matches.documents.getBit(next.document) == 0 })
	}
	for _, isDense := range [...]bool{true, false} {
		for _, term := range s.probeOrder {
			if len(documents) == 0 {
				break
			}
			if term.impacts.IsDense != isDense || term.role == fullRole && (!term.isRequired || s.accumulatedCount == 1) {
				continue
			}
			probe := term.newChunkProbe()
			minBound += segment.MaxImpact*int(probe.step) + int(probe.titleBound)
			probe.minBound = minBound
			documents = probe.addImpacts(documents, s.readImpacts(term, documents))
		}
	}
	for _, term := range s.probeOrder {
		if term.titleStep != 0 && (term.role == probedRole || term.role == fullRole && s.accumulatedCount == 1) {
			documents = s.probeTitles(term, documents, threshold)
		}
	}
	for _, next := range documents {
		s.pending = append(s.pending, pendingDocument{s.sourceIndex, next.document, float64(next.bound) * s.unit})
	}
	return s.evaluatePendingIfDue(scannedCount)
}

// chunkProbe adds a term's chunk impacts to documents, and keeps those that can still compete.
type chunkProbe struct {
	step uint32
	// titleBound is added for a title occurrence, until probeTitles replaces it.
	titleBound uint32
	// minImpact is 1 for a required term, and otherwise 0.
	minImpact int
	minBound  int
}

func (t *termScorer) newChunkProbe() (probe chunkProbe) {
	if t.role != fullRole {
		probe.step = t.chunkStep
	}
	if t.role == probedRole {
		probe.titleBound = uint32(t.getTitleBound())
	}
	if t.isRequired {
		probe.minImpact = 1
	}
	return probe
}

func (p chunkProbe) getBound(impact byte) uint32 {
	return uint32(impact)*p.step + uint32(impact&segment.HasTitleFlag)*p.titleBound
}

// addImpacts returns the documents that are kept, with their new bounds.
func (p chunkProbe) addImpacts(documents []boundedDocument, impacts []byte) []boundedDocument {
	var count uint
	for i, next := range documents {
		impact := impacts[i]
		next.bound += p.getBound(impact)
		documents[count] = next
		count += isAtLeast(int(next.bound), p.minBound) & isAtLeast(int(impact), p.minImpact)
	}
	return documents[:count]
}

// readImpacts returns the term's chunk impact in each of documents. It is not part of the loop in
// addImpacts, because loads do not overlap across a store whose address depends on them.
func (s *searcher) readImpacts(term *termScorer, documents []boundedDocument) []byte {
	probed, impacts, cursor := s.probedImpacts[:len(documents)], term.impacts.Chunks, &term.cursor
	var first uint32 // the document of impacts[0]
	if !term.impacts.IsDense {
		term.impacts.PrefetchChunks(&s.prefetcher, len(documents), func(index int) uint32 { return documents[index].document })
		last := documents[len(documents)-1].document
		if first = documents[0].document; last-first >= maxScanCount || len(documents) < minSpreadPerBlock*(cursor.FindBlock(last)-cursor.FindBlock(first)+1) {
			for i, next := range documents {
				if probed[i] = 0; cursor.Seek(next.document) == next.document {
					probed[i] = impacts[cursor.GetPostingIndex()]
				}
			}
			return probed
		}
		impacts = term.spreadImpacts(s.spreadImpacts[:last-first+1], first)
	}
	for i, next := range documents {
		probed[i] = impacts[next.document-first]
	}
	return probed
}

// spreadImpacts fills spread with a sparse term's chunk impact in each document from first on.
func (t *termScorer) spreadImpacts(spread []byte, first uint32) []byte {
	clear(spread)
	for block, last := t.cursor.FindBlock(first), t.cursor.FindBlock(first+uint32(len(spread))-1); block <= last; block++ {
		for i, document := range t.cursor.LoadDocuments(block) {
			if offset := document - first; int(offset) < len(spread) {
				spread[offset] = t.impacts.Chunks[block*segment.BlockSize+i]
			}
		}
	}
	return spread
}

// probeTitles replaces the term's highest title bound by each document's own, and returns the
// documents that still reach threshold.
func (s *searcher) probeTitles(t *termScorer, documents []boundedDocument, threshold int) []boundedDocument {
	if len(documents) >= minPrefetchedProbes {
		t.impacts.AddTitles(&s.prefetcher, documents[0].document, documents[len(documents)-1].document)
		s.prefetcher.LoadAll()
	}
	kept, titles, index := documents[:0], t.impacts.Titles, t.titleIndex
	for _, next := range documents {
		if !t.impacts.IsDense || t.impacts.Chunks[next.document]&segment.HasTitleFlag != 0 {
			if index = titles.FindIndex(index, next.document); index < titles.GetCount() {
				if document, impact := titles.Get(index); document == next.document {
					next.bound -= (segment.MaxImpact - impact) * t.titleStep
				}
			}
		}
		if int(next.bound) >= threshold {
			kept = append(kept, next)
		}
	}
	t.titleIndex = index
	return kept
}
