package search

import (
	"math"
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/segment"
)

// journal/statistics-table.md has the measurements behind these.
const (
	// The segments that a table is built from have about maxSampledDocuments.
	maxSampledDocuments = 100_000
	maxTableTerms       = 1 << 16
	// In a segment, a term with more documents than maxExaminedDocuments is taken to have the segment's share of live ones.
	maxExaminedDocuments = 32
)

// sampledTerm has the number of sampled documents that have a term.
type sampledTerm struct {
	hash          uint64
	documentCount float32
}

// termSample has the terms of each sampled segment, by the first byte of their hashes. The sums of one bucket fit in the CPU cache.
type termSample [1 << 8][]sampledTerm

// BuildStatisticsTable returns the totals and the terms of a table for an organization of which v holds a uniform sample, the fraction
// documentShare. It calls yield after each term. A damaged segment causes a *segment.CorruptionError.
func (v *View) BuildStatisticsTable(documentShare float64, key NoiseKey, yield func()) (*pb.StatisticsTable, error) {
	if v.tableError != nil {
		return nil, v.tableError
	}
	sample, sampledCount, reader := new(termSample), 0, new(positionReader)
	for _, s := range v.selectSampledSegments() {
		liveCount := len(s.ordinals) - len(s.deleted)
		liveShare := float32(liveCount) / float32(len(s.ordinals))
		source, err := s.segment.CopyUnlessResident()
		if err != nil {
			return nil, err
		}
		err = source.VisitPostings(func(term []byte, postings *segment.Postings) {
			if analysis.GetNamespace(term) != analysis.PlainNamespace {
				yield()
				return
			}
			sampled := sampledTerm{hashTerm(term, key.getHashSeed()), liveShare * float32(postings.DocumentCount)}
			// The earlier versions of one document, in other segments, must not add up to a frequent term.
			if !postings.HasExactDocumentCount() || len(s.deleted) > 0 && postings.DocumentCount <= maxExaminedDocuments {
				sampled.documentCount = float32(reader.countDocuments(source, postings, s.isLive))
			}
			sample[sampled.hash>>56] = append(sample[sampled.hash>>56], sampled)
			yield()
		})
		if err != nil {
			return nil, err
		}
		sampledCount += liveCount
	}
	estimatedCount, sampledShare := float64(v.counts.Documents)/documentShare, float64(sampledCount)/float64(max(v.counts.Documents, 1))
	scaleCount := func(count uint64) uint64 { return uint64(math.Round(float64(count) * sampledShare)) }
	totals, e := estimateTotals(Statistics{
		DocumentCount: uint64(sampledCount), TitleTokenCount: scaleCount(v.counts.TitleTokens), ChunkCount: scaleCount(v.counts.Chunks), ChunkTokenCount: scaleCount(v.counts.ChunkTokens),
	}, max(estimatedCount/float64(max(sampledCount, 1)), 1), key.computeNoise(documentCountHash))
	return &pb.StatisticsTable{
		BuiltDocumentCount: uint64(math.Round(estimatedCount)), DocumentCount: totals.DocumentCount, TitleTokenCount: totals.TitleTokenCount, ChunkTokenCount: totals.ChunkTokenCount,
		HashSeed: key.getHashSeed(), RareFrequency: e.estimateFrequency(0, 0), Terms: sample.listFrequentTerms(e, &key, yield),
	}, nil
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

// listFrequentTerms returns pb.StatisticsTable.Terms.
func (s *termSample) listFrequentTerms(e estimator, key *NoiseKey, yield func()) (listed []uint64) {
	var codes []uint64
	counts, rareFrequency := map[uint64]float32{}, e.estimateFrequency(0, 0)
	for _, bucket := range s {
		clear(counts)
		for _, term := range bucket {
			counts[term.hash] += term.documentCount
			yield()
		}
		for hash, count := range counts {
			if float64(count) <= maxHiddenCount {
				continue
			} else if frequency := e.estimateFrequency(float64(count), key.computeNoise(hash)); frequency > rareFrequency {
				listed, codes = append(listed, hash|encodeFrequency(frequency)), append(codes, encodeFrequency(frequency))
			}
			yield()
		}
	}
	if len(listed) > maxTableTerms {
		slices.Sort(codes)
		listed = slices.DeleteFunc(listed, func(term uint64) bool { return term&maxFrequencyCode <= codes[len(codes)-maxTableTerms-1] })
	}
	slices.Sort(listed)
	return listed
}
