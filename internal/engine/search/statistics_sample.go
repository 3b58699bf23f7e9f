package search

import (
	"math"
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/segment"
)

// journal/statistics-table.md has the measurements behind these.
const (
	// The segments that a table is built from have about maxSampledDocuments.
	maxSampledDocuments = 100_000
	// A table lists at most maxTableTerms, and only those in at least minListedFrequency sampled titles and chunks.
	maxTableTerms      = 1 << 16
	minListedFrequency = 4
)

// sampledTerm has the numbers of sampled titles and chunks that have a term.
type sampledTerm struct {
	hash           uint64
	titles, chunks float32
}

// termSample has the terms of each sampled segment, by the first byte of their hashes. The sums of one bucket fit in the CPU cache.
type termSample [1 << 8][]sampledTerm

// BuildStatisticsTable returns the totals and the terms of a table for an organization of which v holds a uniform sample, the fraction
// documentShare. It calls yield after each term. A damaged segment causes a *segment.CorruptionError.
func (v *View) BuildStatisticsTable(documentShare float64, hashSeed uint64, yield func()) (*pb.StatisticsTable, error) {
	if v.tableError != nil {
		return nil, v.tableError
	}
	sample, sampledCount, sampledChunkCount := new(termSample), 0, 0.0
	for _, s := range v.selectSampledSegments() {
		// The counts include deleted documents, which are taken to resemble the others.
		liveCount := len(s.ordinals) - len(s.deleted)
		liveShare := float32(liveCount) / float32(len(s.ordinals))
		err := s.segment.VisitTermCounts(func(term []byte, counts segment.TermCounts) {
			hash := hashTableTerm(term, hashSeed)
			sample[hash>>56] = append(sample[hash>>56], sampledTerm{hash, liveShare * float32(counts.Titles), liveShare * float32(counts.Chunks)})
			yield()
		})
		if err != nil {
			return nil, err
		}
		sampledCount += liveCount
		sampledChunkCount += float64(liveShare) * float64(s.segment.GetTotals().Chunks)
	}
	scaleCount := func(count uint64) uint64 { return uint64(math.Round(float64(count) / documentShare)) }
	table := &pb.StatisticsTable{
		DocumentCount: scaleCount(v.counts.Documents), TitleTokenCount: scaleCount(v.counts.TitleTokens),
		ChunkCount: scaleCount(v.counts.Chunks), ChunkTokenCount: scaleCount(v.counts.ChunkTokens), HashSeed: hashSeed,
	}
	titleScale, chunkScale := float64(table.DocumentCount)/float64(max(sampledCount, 1)), float64(table.ChunkCount)/max(sampledChunkCount, 1)
	listed, floor := sample.selectListedTerms(yield)
	rareCode := encodeFrequency(titleScale * float64(floor) / 2)
	encodeSampled := func(frequency float32, scale float64) uint64 {
		return max(encodeFrequency(scale*float64(frequency)), rareCode)
	}
	table.RareFrequency = decodeFrequency(rareCode)
	for _, term := range listed {
		table.Terms = append(table.Terms, term.hash|encodeSampled(term.titles, titleScale)<<frequencyCodeBits|encodeSampled(term.chunks, chunkScale))
	}
	slices.Sort(table.Terms)
	return table, nil
}

// selectSampledSegments takes segments at even intervals, since each holds the texts of one period.
func (v *View) selectSampledSegments() (sampled []*snapshot) {
	var passedCount, sampledCount uint64
	for i := range v.segments {
		s := &v.segments[i]
		liveCount := uint64(len(s.ordinals) - len(s.deleted))
		if passedCount += liveCount; liveCount > 0 && sampledCount*v.counts.Documents < passedCount*maxSampledDocuments {
			sampled, sampledCount = append(sampled, s), sampledCount+liveCount
		}
	}
	return sampled
}

// selectListedTerms returns the sums of the terms that a table lists, and the floor that the sum of their two frequencies reaches.
func (s *termSample) selectListedTerms(yield func()) (listed []sampledTerm, floor float32) {
	var frequencies []float32
	indexes := map[uint64]int32{}
	for _, bucket := range s {
		clear(indexes)
		sums := bucket[:0]
		for _, term := range bucket {
			if index, isKnown := indexes[term.hash]; isKnown {
				sums[index].titles += term.titles
				sums[index].chunks += term.chunks
			} else {
				indexes[term.hash], sums = int32(len(sums)), append(sums, term)
			}
			yield()
		}
		for _, sum := range sums {
			if sum.titles+sum.chunks >= minListedFrequency {
				listed, frequencies = append(listed, sum), append(frequencies, sum.titles+sum.chunks)
			}
		}
	}
	if floor = minListedFrequency; len(listed) > maxTableTerms {
		slices.Sort(frequencies)
		floor = math.Nextafter32(frequencies[len(listed)-maxTableTerms-1], math.MaxFloat32)
	}
	return slices.DeleteFunc(listed, func(term sampledTerm) bool { return term.titles+term.chunks < floor }), floor
}
