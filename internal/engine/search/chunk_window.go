package search

import (
	"math"
	"math/bits"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

const (
	// A window has maxWindowChunks in its runs, so that their sums and rows stay in the CPU's second cache.
	maxWindowChunks = 1 << 15
	// Finding a run in a list costs as much as summing positionsPerRun positions.
	positionsPerRun = 24
	// A further run costs as much as maxRunGap further documents.
	maxRunGap = 128
	// These bound the memory of a window, but for 64 very long documents.
	maxSpannedChunks, maxRunChunks, maxRunPositions = 1 << 18, 1 << 13, 1 << 21
	maxJoinedPositions                              = 1 << 12
)

// chunkWindow has the sums of the chunks and of the documents of some runs.
type chunkWindow struct {
	source *segment.Segment
	table  *segment.ChunkTable
	documentRange
	runs, joined []documentRange
	// These are the totals of runs.
	documentCount, chunkCount, positionCount int

	sums segment.ChunkSums
	// documentSums starts segment.DocumentPadding before the window. It is ruledOut for the documents that are not considered.
	documentSums []float32
	marked       documentSet // of chunks, from sums.GetBase
	titleSums    []uint32    // a buffer
}

// listRuns appends increasing ranges that cover the documents of a set. They start at multiples of 64.
func listRuns(runs []documentRange, source *segment.Segment, table *segment.ChunkTable, documents documentSet) []documentRange {
	documentCount := uint32(source.GetDocumentCount())
	for first := uint32(0); first < documentCount; first += 64 {
		if documents[first/64] == 0 {
			continue
		}
		end := min(first+64, documentCount)
		if last := len(runs) - 1; last >= 0 && first-runs[last].end <= maxRunGap && table.GetFirstChunk(end)-table.GetFirstChunk(runs[last].first) <= maxRunChunks &&
			source.GetStart(end)-source.GetStart(runs[last].first) <= maxRunPositions {
			runs[last].end = end
		} else {
			runs = append(runs, documentRange{first, end})
		}
	}
	return runs
}

// reset makes w cover as many of runs as fit. startSums must follow.
func (w *chunkWindow) reset(source *segment.Segment, table *segment.ChunkTable, runs []documentRange) {
	count := 0
	for chunkCount := uint32(0); count < len(runs); count++ {
		end := table.GetFirstChunk(runs[count].end)
		chunkCount += end - table.GetFirstChunk(runs[count].first)
		if count > 0 && (chunkCount > maxWindowChunks || end-table.GetFirstChunk(runs[0].first) > maxSpannedChunks) {
			break
		}
	}
	w.source, w.table, w.runs, w.documentRange = source, table, runs[:count], documentRange{runs[0].first, runs[count-1].end}
	w.sums.Reset(source, table, w.first, w.end)
	w.documentSums = extendSlice(w.documentSums[:0], int(w.end-w.first)+2*segment.DocumentPadding)
	w.documentSums[0] = float32(ruledOut)
	for filled := 1; filled < len(w.documentSums); filled *= 2 {
		copy(w.documentSums[filled:], w.documentSums[:filled])
	}
	w.documentCount, w.chunkCount, w.positionCount = 0, 0, 0
	for _, run := range w.runs {
		w.chunkCount += int(table.GetFirstChunk(run.end) - table.GetFirstChunk(run.first))
		w.documentCount, w.positionCount = w.documentCount+int(run.end-run.first), w.positionCount+int(source.GetStart(run.end)-source.GetStart(run.first))
	}
}

// startSums sets the sums of the chunks to those of chunkMaps, and those of the documents to titleUnit times those of titleMaps.
func (w *chunkWindow) startSums(chunkMaps, titleMaps *segment.ImpactSummer, titleUnit float32) {
	prefetchBlocks := func(run documentRange) {
		chunkMaps.PrefetchBlocks(w.table.GetFirstChunk(run.first))
		titleMaps.PrefetchBlocks(run.first)
	}
	for _, run := range w.runs {
		chunkMaps.PrefetchOffsets(w.table.GetFirstChunk(run.first))
		titleMaps.PrefetchOffsets(run.first)
	}
	prefetchBlocks(w.runs[0])
	for i, run := range w.runs {
		if i+1 < len(w.runs) && w.runs[i+1].first > run.end {
			prefetchBlocks(w.runs[i+1])
		}
		w.sums.StartSums(run.first, run.end, chunkMaps)
		sums := w.getDocumentSums(run.first)[:run.end-run.first]
		if titleMaps.IsEmpty() {
			clear(sums)
			continue
		}
		first := run.first &^ (segment.ImpactBlockSize - 1)
		w.titleSums = extendSlice(w.titleSums[:0], int((run.end-1)|(segment.ImpactBlockSize-1)-first+1))
		titleMaps.SetSums(w.titleSums, first)
		for i, sum := range w.titleSums[run.first-first:][:len(sums)] {
			sums[i] = float32(int32(sum)) * titleUnit
		}
	}
}

// retainDocuments rules out the documents outside a set.
func (w *chunkWindow) retainDocuments(documents documentSet) {
	for _, run := range w.runs {
		sums := w.getDocumentSums(run.first)
		for i, word := range documents[run.first/64 : (run.end+63)/64] {
			for word = ^word; word != 0; word &= word - 1 {
				sums[64*i+bits.TrailingZeros64(word)] = float32(ruledOut)
			}
		}
	}
}

func (w *chunkWindow) release() {
	w.source, w.table = nil, nil
	w.sums.Release()
}

// getDocumentSums returns those from document on.
func (w *chunkWindow) getDocumentSums(document uint32) []float32 {
	return w.documentSums[segment.DocumentPadding+document-w.first:]
}

func (w *chunkWindow) removeDocument(document uint32) {
	w.getDocumentSums(document)[0] = float32(ruledOut)
}

// estimatePositionCount returns the positions of list in the runs.
func (w *chunkWindow) estimatePositionCount(list *termList) float64 {
	return float64(list.GetCount()) * float64(w.positionCount) / float64(w.source.GetPositionCount())
}

// joinRuns returns the ranges in which to read a list of the segment with entryCount entries. The result is valid until the next call.
func (w *chunkWindow) joinRuns(entryCount int) []documentRange {
	documentCount := w.source.GetDocumentCount()
	maxGap, maxSize := positionsPerRun*documentCount/entryCount, maxJoinedPositions*documentCount/entryCount
	w.joined = append(w.joined[:0], w.runs[0])
	for _, run := range w.runs[1:] {
		if last := &w.joined[len(w.joined)-1]; int(run.first-last.end) <= maxGap && int(run.end-last.first) <= maxSize {
			last.end = run.end
		} else {
			w.joined = append(w.joined, run)
		}
	}
	return w.joined
}

func (w *chunkWindow) addLevels(levels segment.Levels, bounds *[segment.LevelCount]float32) {
	for _, run := range w.runs {
		levels.AddBounds(w.getDocumentSums(run.first)[:(run.end-run.first+segment.LevelGroupSize-1)&^(segment.LevelGroupSize-1)], run.first, bounds)
	}
}

// addTitles adds step times the title impact of each of champions.
func (w *chunkWindow) addTitles(champions *segment.Champions, step float32) {
	sums := w.getDocumentSums(w.first)
	for _, part := range w.joinRuns(2 * champions.GetCount()) {
		champions := champions.CutRange(w.source, part.first, part.end)
		for i := range champions.GetCount() {
			document, impacts := champions.Get(i)
			sums[document-w.first] += float32(impacts.Title) * step
		}
	}
}

// prefetchTitles starts loading what addTitles reads.
func (w *chunkWindow) prefetchTitles(champions *segment.Champions) {
	for _, part := range w.joinRuns(2 * champions.GetCount()) {
		champions.PrefetchRange(w.source, part.first, part.end)
	}
}

// prefetchRuns starts loading the rows of the window's chunks, and the levels of lists.
func (w *chunkWindow) prefetchRuns(lists []*termList) {
	for _, run := range w.runs {
		w.sums.PrefetchRows(w.source, run.first, run.end)
		for _, list := range lists {
			segment.Prefetch(list.Levels[run.first/2 : run.end/2])
		}
	}
}

// markChunks marks the chunks that reach minSum with their documents, and returns their number.
func (w *chunkWindow) markChunks(minSum float32) int {
	w.marked = resetSlice(w.marked, w.sums.GetWordCount())
	for _, run := range w.runs {
		w.sums.MarkChunks(w.marked, run.first, run.end, w.documentSums[run.first-w.first:], minSum)
	}
	return w.marked.CountBits()
}

// markHighest marks at least count chunks with the highest sums, or all that reach minSum. It returns their number.
func (w *chunkWindow) markHighest(count int, minSum, maxSum float32) int {
	for maxSum > minSum*(1+1.0/64) {
		middle := max(maxSum/2, float32(math.Sqrt(float64(minSum)*float64(maxSum))))
		if middle < 1 {
			break
		} else if markedCount := w.markChunks(middle); markedCount < count {
			maxSum = middle
		} else if minSum = middle; markedCount < 2*count {
			return markedCount
		}
	}
	return w.markChunks(minSum)
}

// listMarked appends the marked chunks.
func (w *chunkWindow) listMarked(chunks []markedChunk) []markedChunk {
	for offset := range w.marked.ListBits {
		chunk := w.sums.GetBase() + offset
		document := w.table.GetDocument(chunk)
		minLevel := segment.AbsentLevel + 1
		if w.table.HasOneChunk(document) {
			minLevel = segment.BodyChampionLevel
		}
		extent, length := w.table.GetExtent(w.source, document, chunk)
		chunks = append(chunks, markedChunk{document, uint32(minLevel), extent, length, float32(w.sums.GetSum(chunk)) + w.getDocumentSums(document)[0]})
	}
	return chunks
}
