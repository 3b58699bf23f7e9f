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
	maxSampledDocuments = 200_000
	// A table lists at most maxTableTerms, and only those in at least minListedFrequency sampled titles and chunks.
	maxTableTerms      = 1 << 16
	minListedFrequency = 4
)

// sampledFrequencies are the numbers of sampled titles and chunks that have a term.
type sampledFrequencies struct{ titles, chunks float32 }

// BuildStatisticsTable returns the totals and the terms of a table for an organization of which v holds a uniform sample, the fraction
// documentShare. It calls yield after each term. A damaged segment causes a *segment.CorruptionError.
func (v *View) BuildStatisticsTable(documentShare float64, hashSeed uint64, yield func()) (*pb.StatisticsTable, error) {
	if v.tableError != nil {
		return nil, v.tableError
	}
	sample, sampledCount, sampledChunkCount := map[uint64]sampledFrequencies{}, 0, 0.0
	for _, s := range v.selectSampledSegments() {
		// The counts include deleted documents, which are taken to resemble the others.
		liveCount := len(s.ordinals) - len(s.deleted)
		liveShare := float32(liveCount) / float32(len(s.ordinals))
		err := s.segment.VisitTermCounts(func(term []byte, counts segment.TermCounts) {
			hash := hashTableTerm(term, hashSeed)
			sum := sample[hash]
			sample[hash] = sampledFrequencies{sum.titles + liveShare*float32(counts.Titles), sum.chunks + liveShare*float32(counts.Chunks)}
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
	floor := findListedFloor(sample)
	rareCode := encodeFrequency(titleScale * float64(floor) / 2)
	encodeSampled := func(frequency float32, scale float64) uint64 {
		return max(encodeFrequency(scale*float64(frequency)), rareCode)
	}
	table.RareFrequency = decodeFrequency(rareCode)
	for hash, sum := range sample {
		if sum.titles+sum.chunks >= floor {
			table.Terms = append(table.Terms, hash|encodeSampled(sum.titles, titleScale)<<frequencyCodeBits|encodeSampled(sum.chunks, chunkScale))
		}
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

// findListedFloor returns the lowest sum of the two frequencies at which a table lists a term of sample.
func findListedFloor(sample map[uint64]sampledFrequencies) float32 {
	var sums []float32
	for _, sum := range sample {
		if sum.titles+sum.chunks >= minListedFrequency {
			sums = append(sums, sum.titles+sum.chunks)
		}
	}
	if len(sums) <= maxTableTerms {
		return minListedFrequency
	}
	slices.Sort(sums)
	return math.Nextafter32(sums[len(sums)-maxTableTerms-1], math.MaxFloat32)
}
