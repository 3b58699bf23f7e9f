package guess

import (
	"math"
	"sync/atomic"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// Asking the home partition first doubles a search's latency, and its threshold saves the other partitions a third of their
// ranking. So it pays only while their nodes are saturated. journal/one-round.md has the measurements.
const (
	// Fewer partitions or postings leave too little to save.
	minHomeFirstPartitions, minHomeFirstPostings = 3, 1 << 14
	saturatedUtilization                         = 0.75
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
	var postingCount uint64
	for _, frequency := range query.Statistics.GetChunkFrequencies() {
		postingCount += frequency
	}
	if query.CountTotal || query.Sort != nil || partitionCount < minHomeFirstPartitions || postingCount < minHomeFirstPostings {
		return false
	}
	return math.Float32frombits(p.bits.Load()) >= saturatedUtilization
}
