package search

import (
	"math"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

const (
	// maxWindowChunks keeps the sums of a window in the CPU's first cache.
	maxWindowChunks = 1 << 14
	// The sums can represent maxSummedTerms times the highest weight of a term. Beyond that they only say that it is high.
	maxSummedTerms = 64
	// Without a threshold, a window is cut at ever lower scores: by cutoffRatio each time, and at 0 after lastCutoffShare of the first.
	cutoffRatio, lastCutoffShare = 0.8, 0.15
	// A document is a candidate if its title reaches titleShare of the cutoff, or one of its chunks the remainder.
	titleShare = 0.25
	// Dense lists that together stay below probedChunkShare of the threshold are read only for the candidates.
	probedChunkShare = 0.3
	// Summing a document's chunks costs as much as marking chunksPerCandidate chunks.
	chunksPerCandidate = 128
)

// chunkScan sums the weights of a window in each title and chunk. Those sums bound a score to a few percent.
type chunkScan struct {
	documentRange
	// base is the first chunk of sums, which holds whole blocks. The chunks from firstChunk to endChunk are valid.
	base, firstChunk, endChunk uint32
	sums                       []uint16
	unit                       float64 // the weight that a sum of 1 stands for
	marked                     documentSet
	// maxTitleSum bounds window.sums, which is valid only if this is above 0.
	maxTitleSum float64
	// remaining has the window's documents that can match and are not pending yet.
	remaining documentSet
	presence  presenceFinder
}

// presenceFinder holds the buffers of findPresent.
type presenceFinder struct {
	present documentSet
	levels  []segment.DocumentLevel
}

// scanChunks considers the documents from first to end, by the sums of the summed lists and the probes of the others.
func (s *windowScanner) scanChunks(window documentRange, probed, summed []*termList) error {
	c, source := &s.scan, s.source.segment
	c.documentRange, c.firstChunk, c.endChunk = window, source.GetFirstChunk(window.first), source.GetFirstChunk(window.end)
	for _, list := range summed {
		list.ChunkList.PrefetchRange(c.firstChunk, c.endChunk)
	}
	for _, list := range s.lists {
		if s.sumsTitlesByLevel(list) {
			segment.Prefetch(list.Levels[c.first/2 : c.end/2])
		} else if !list.readChampions && list.Counts.Titles > 0 {
			list.Champions.PrefetchRange(source, c.first, c.end)
		}
	}
	if s.selectRemaining(); c.remaining.IsEmpty() {
		return nil
	}
	if err := s.sumWindow(summed); err != nil {
		return err
	}
	var probedBound, cutoff float64
	for _, list := range probed {
		probedBound += list.getChunkBound()
	}
	if s.collector.threshold == 0 && !s.usesMatchSet {
		cutoff = cutoffRatio * c.unit * float64(c.markChunks(math.MaxUint16))
	}
	for lastCutoff := lastCutoffShare * cutoff; ; cutoff *= cutoffRatio {
		minSum := s.getMinTermScore() - probedBound
		isLast := cutoff <= max(minSum, lastCutoff)
		if isLast {
			cutoff = minSum
		}
		s.boundCandidates(cutoff, probedBound)
		if err := s.ranker.addPending(s.addProbedLists(probed), len(s.bounded)); err != nil || isLast || c.remaining.IsEmpty() {
			return err
		}
		if len(s.ranker.pending) >= s.collector.limit-len(s.collector.heap) {
			if err := s.ranker.evaluatePending(); err != nil {
				return err
			}
		}
	}
}

// selectRemaining sets s.scan.remaining by the mask, and by the required and excluded terms that are worth it.
func (s *windowScanner) selectRemaining() {
	c := &s.scan
	if c.remaining.ResetFull(int(c.end - c.first)); s.mask != nil {
		c.remaining.RetainAll(s.mask[c.first/64:][:len(c.remaining)])
	}
	totalBound := sumBounds(s.lists)
	for _, list := range s.lists {
		// The sums rule out the documents without a term that the threshold needs.
		if list.isRequired && totalBound-list.bound >= s.getMinTermScore() && !c.remaining.IsEmpty() {
			c.remaining.RetainAll(c.presence.findPresent(s.source.segment, list, c.documentRange, c.remaining))
		}
	}
	for _, index := range s.query.ExcludedTerms {
		if postings := &s.postings[index]; postings.Levels != nil {
			c.remaining.RemoveAll(c.presence.findPresent(s.source.segment, &termList{Postings: postings}, c.documentRange, c.remaining))
		}
	}
}

// findPresent returns the documents of a range that have a term, from its first on. It need only be right for those of selected.
func (c *presenceFinder) findPresent(s *segment.Segment, postings *termList, documents documentRange, selected documentSet) documentSet {
	c.present = resetSlice(c.present, len(selected))
	if postings.Levels != nil {
		for i, word := range selected {
			if word != 0 {
				c.present[i] = postings.Levels.GetPresence(int(documents.first/64) + i)
			}
		}
		return c.present
	}
	c.levels = postings.ChunkList.AppendDocuments(c.levels[:0], s, documents.first, documents.end)
	for _, next := range c.levels {
		c.present.AddBit(next.GetDocument() - documents.first)
	}
	champions := postings.Champions.CutRange(s, documents.first, documents.end)
	for i := range champions.GetCount() {
		document, _ := champions.Get(i)
		c.present.AddBit(document - documents.first)
	}
	return c.present
}

// sumWindow sums lists in the window's chunks, and all lists in its titles.
func (s *windowScanner) sumWindow(lists []*termList) error {
	c := &s.scan
	var totalWeight, maxWeight float64
	for _, list := range lists {
		weight := float64(list.MaxImpacts.Chunk) * list.chunkStep
		totalWeight, maxWeight = totalWeight+weight, max(maxWeight, weight)
	}
	c.unit = max(min(totalWeight, maxSummedTerms*maxWeight), minBound) / (segment.MaxScaledImpact - maxSummedTerms*segment.LevelCount)
	c.base, c.maxTitleSum = c.firstChunk&^(segment.ChunkBlockSize-1), 0
	c.sums = extendSlice(c.sums, int((c.endChunk-1)|(segment.ChunkBlockSize-1)+1-c.base))
	clear(c.getMarkedSums())
	for _, list := range lists {
		list.ChunkList.AddBounds(c.sums, c.firstChunk, c.endChunk, list.chunkStep/c.unit)
		if err := s.lookup.AddWork(int(c.end-c.first) / 4); err != nil {
			return err
		}
	}
	for _, list := range s.lists {
		if list.Counts.Titles > 0 && !list.readChampions {
			s.sumTitles(list)
		}
	}
	// Sparse lists have added to the chunks of other windows too.
	clear(c.getMarkedSums()[:c.firstChunk%64])
	clear(c.getMarkedSums()[c.endChunk-c.firstChunk&^63:])
	return nil
}

// getMarkedSums returns the sums of the window, extended to multiples of 64 chunks.
func (c *chunkScan) getMarkedSums() []uint16 {
	return c.sums[c.firstChunk&^63-c.base : (c.endChunk+63)&^63-c.base]
}

// sumsTitlesByLevel reports whether a term is in so many titles that rounding their weights pays.
func (s *windowScanner) sumsTitlesByLevel(list *termList) bool {
	const documentsPerChampion = 16
	return list.Levels != nil && list.Champions.GetCount()*documentsPerChampion > len(s.source.ordinals)
}

// sumTitles adds the weights of list in titles to the window's sums.
func (s *windowScanner) sumTitles(list *termList) {
	c, sums := &s.scan, &s.window.sums
	if c.maxTitleSum == 0 {
		clear(sums[:64*len(c.remaining)])
	}
	if s.sumsTitlesByLevel(list) {
		var bounds [segment.LevelCount]float32
		for level := byte(segment.BodyChampionLevel + 1); level < segment.LevelCount; level++ {
			bounds[level] = float32(float64(list.GetLevelImpacts(level).Title) * list.titleStep)
		}
		list.Levels.AddBounds(s.window.getSums(c.end-c.first), c.first, &bounds)
	} else {
		champions, step := list.Champions.CutRange(s.source.segment, c.first, c.end), float32(list.titleStep)
		for i := range champions.GetCount() {
			document, impacts := champions.Get(i)
			sums[(document-c.first)%windowSize] += float32(impacts.Title) * step
		}
	}
	c.maxTitleSum += float64(list.MaxImpacts.Title) * list.titleStep
}

// markChunks sets c.marked to the chunks whose sums reach minSum, and returns the highest sum.
func (c *chunkScan) markChunks(minSum uint16) (maxSum uint16) {
	sums := c.getMarkedSums()
	c.marked = extendSlice(c.marked[:0], len(sums)/64)
	return segment.MarkChunkSums(c.marked, sums, minSum)
}

// findCandidates returns the remaining documents whose sums may reach cutoff, from the window's first on.
func (s *windowScanner) findCandidates(cutoff float64) documentSet {
	c, source := &s.scan, s.source.segment
	candidates, titleCutoff := documentSet(s.window.candidates[:len(c.remaining)]), c.maxTitleSum
	if c.remaining.CountBits()*chunksPerCandidate < int(c.endChunk-c.firstChunk) {
		copy(candidates, c.remaining)
		return candidates
	}
	if clear(candidates); titleCutoff > max(titleShare*cutoff, 0) {
		titleCutoff = titleShare * cutoff
	}
	minSum := uint16(max(min((cutoff-titleCutoff)/c.unit, math.MaxUint16), 1))
	maxSum := c.markChunks(minSum)
	if titleCutoff < c.maxTitleSum {
		titleCutoff = cutoff - c.unit*float64(min(maxSum, minSum))
		segment.MarkSums(candidates, s.window.sums[:], float32(max(titleCutoff, minBound/2)))
	}
	if maxSum >= minSum {
		for offset := range c.marked.ListBits {
			candidates.AddBit(source.GetChunkDocument(c.firstChunk&^63+offset) - c.first)
		}
	}
	candidates.RetainAll(c.remaining)
	return candidates
}

// boundCandidates moves the candidates for cutoff from the remaining documents to s.bounded, with otherBound added to their sums.
func (s *windowScanner) boundCandidates(cutoff, otherBound float64) {
	c, source, candidates := &s.scan, s.source.segment, s.findCandidates(cutoff)
	c.remaining.RemoveAll(candidates)
	s.bounded = s.bounded[:0]
	minScore := s.getMinTermScore()
	for offset := range candidates.ListBits {
		document, maxSum := c.first+offset, uint32(0)
		for _, sum := range c.sums[source.GetFirstChunk(document)-c.base : source.GetFirstChunk(document+1)-c.base] {
			maxSum = max(maxSum, uint32(sum))
		}
		bound := c.unit * float64(maxSum)
		if maxSum == math.MaxUint16 {
			bound = sumBounds(s.lists)
		} else if c.maxTitleSum > 0 {
			bound += float64(s.window.sums[offset])
		}
		if bound > 0 && otherBound+bound >= minScore {
			s.bounded = append(s.bounded, pendingDocument{s.sourceIndex, document, otherBound + bound})
		}
	}
}

// addProbedLists returns the documents of s.bounded that remain competitive once their own chunks bound lists, the heaviest first.
func (s *windowScanner) addProbedLists(lists []*termList) []pendingDocument {
	documents, source := s.selectPlausible(s.bounded), s.source.segment
	for _, list := range slices.Backward(lists) {
		for _, next := range documents {
			list.ChunkList.PrefetchChunk(source.GetFirstChunk(next.document))
		}
		for i, next := range documents {
			weight := 0.0
			if level := list.ChunkList.FindMaxLevel(source.GetFirstChunk(next.document), source.GetFirstChunk(next.document+1)); level > 0 {
				weight = list.ChunkList.GetImpact(level) * list.chunkStep
			}
			documents[i].bound += min(weight-list.getChunkBound(), 0)
		}
		documents = selectCompetitive(documents, s.getMinTermScore())
	}
	return documents
}

// countProbedChunkLists is countProbedLists for scanChunks, which probes only dense lists, and sums their titles all the same.
func (s *windowScanner) countProbedChunkLists() (count int) {
	order, maxBound := s.window.order, probedChunkShare*s.getMinTermScore()
	for ; count < len(order)-1 && order[count].ChunkList.IsDense() && order[count].getChunkBound() < maxBound; count++ {
		maxBound -= order[count].getChunkBound()
	}
	return count
}
