package guess

import (
	"math"
	"sync/atomic"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// Asking the home partition first costs two round trips, and its threshold saves the other partitions a third of their
// ranking. So it pays only while their nodes are short of cores. journal/one-round.md has the measurements.
const (
	// Fewer partitions or postings leave too little to save.
	minHomeFirstPartitions, minHomeFirstPostings = 3, 1 << 14
	busyUtilization                              = 0.5
	// A query of over maxShortTermCount terms runs so long that two runs in series would set the p99. It waits for saturatedUtilization.
	maxShortTermCount, saturatedUtilization = 8, 0.75
	// peakDecay applies at each report, of which a search brings one for each node.
	peakDecay = 1 - 1.0/128
)

// peakUtilization is the greatest recent share of a node's cores that searches took, among the nodes of one organization.
// It is safe for concurrent use, but may then lose a report.
type peakUtilization struct{ bits atomic.Uint32 }

// RecordReport takes the report of any call for the organization, which may be nil.
func (p *peakUtilization) RecordReport(report *pb.NodeReport) {
	if report.GetCoreCount() > 0 {
		p.bits.Store(math.Float32bits(max(min(report.Load/float32(report.CoreCount), 1), peakDecay*math.Float32frombits(p.bits.Load()))))
	}
}

// prefersThreshold reports whether query, which has statistics, is to ask the home partition first.
func (p *peakUtilization) prefersThreshold(query *pb.SearchRequest, partitionCount int) bool {
	frequencies, postingCount := query.Statistics.GetChunkFrequencies(), uint64(0)
	for _, frequency := range frequencies {
		postingCount += frequency
	}
	if query.CountTotal || query.Sort != nil || partitionCount < minHomeFirstPartitions || postingCount < minHomeFirstPostings {
		return false
	}
	utilization := math.Float32frombits(p.bits.Load())
	return utilization >= saturatedUtilization || utilization >= busyUtilization && len(frequencies) <= maxShortTermCount
}
