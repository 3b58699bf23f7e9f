package search

import (
	"slices"

	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/segment"
)

// Parameters of the tiered merge policy. Sizes are estimates of live bytes.
const (
	// segmentsPerTier is the number of segments at which a tier is merged. Queries make merges due earlier.
	segmentsPerTier = 16
	maxMergeInputs  = 16
	maxMergeBytes   = 128 << 20
	// maxDeadFraction is the dead share of a segment's size above which it is rewritten.
	maxDeadFraction   = 1.0 / 3
	minRewrittenBytes = 384 << 10
	// tokensPerDocumentRow is the number of tokens that take as much space as a document's table row.
	tokensPerDocumentRow = 24
)

// tierBounds holds the largest size of each tier. A segment above them all costs a query little beyond
// its postings, so it is merged only once queries have paid for that.
var tierBounds = [...]int{32 << 10, 384 << 10, 4 << 20}

const tierCount = len(tierBounds)

// Merge is a planned merge. Its life is PlanMerge, optionally Run, and FinishMerge.
type Merge struct {
	members []*member  // accessed only under the caller's lock
	inputs  []snapshot // members as they were when the merge was planned
	output  *member    // nil until Run has succeeded
	numbers [][]uint32 // output number of each input's documents
	scorer  *analysis.ScorerConfig
	// GetAudienceKey, if set before Run, orders the output's documents.
	GetAudienceKey func(Ordinal) uint32
}

func (m *member) estimateLiveFraction() float64 {
	estimateSize := func(counts segment.Counts) float64 {
		return float64(counts.Documents*tokensPerDocumentRow + counts.TitleTokens + counts.ChunkTokens)
	}
	return min(estimateSize(m.live)/estimateSize(m.total), 1)
}

func (m *member) estimateLiveBytes() int {
	// Repetitive text takes little space, but a merge needs memory for each position.
	return int(float64(max(m.segment.GetSize(), int(m.segment.GetPositionCount()))) * m.estimateLiveFraction())
}

// getTier returns the tier of m, or tierCount if m is in none.
func (m *member) getTier() int {
	tier, _ := slices.BinarySearch(tierBounds[:], m.estimateLiveBytes())
	return tier
}

// PlanMerge returns the most urgent merge, or nil if none is due. The caller must pass it to
// FinishMerge; until then its inputs are excluded from other merges.
func (x *Index) PlanMerge() *Merge {
	merge := x.planCompaction()
	if merge == nil {
		merge = x.planImpactsRewrite()
	}
	if merge != nil {
		merge.scorer = x.lookups.scorer.Load()
	}
	return merge
}

// planCompaction returns the most urgent merge that leaves fewer segments or dead documents, or nil.
func (x *Index) planCompaction() *Merge {
	var segmentCounts [tierCount + 1]int
	for _, m := range x.slots {
		if m != nil && !m.isMerging {
			segmentCounts[m.getTier()]++
		}
	}
	for tier := range tierCount {
		if segmentCounts[tier] >= segmentsPerTier {
			return x.planTierMerge(tier)
		}
	}
	sparse := x.findSparseMember()
	if sparse == nil {
		return x.planCostBasedMerge()
	}
	merge := &Merge{}
	merge.addInput(sparse)
	return merge
}

// findSparseMember returns a segment that is worth rewriting without its dead documents, or nil. A small one waits for the
// merge of its tier, unless the whole index is sparse: most of its documents have been edited recently, and many soon are again.
func (x *Index) findSparseMember() (sparse *member) {
	var totalBytes, deadBytes float64
	for _, m := range x.slots {
		if m == nil {
			continue
		}
		byteCount, deadFraction := float64(m.segment.GetSize()), 1-m.estimateLiveFraction()
		totalBytes, deadBytes = totalBytes+byteCount, deadBytes+byteCount*deadFraction
		if deadFraction > maxDeadFraction && !m.isMerging {
			if sparse = m; byteCount >= minRewrittenBytes {
				return sparse
			}
		}
	}
	if deadBytes <= totalBytes*maxDeadFraction {
		return nil
	}
	return sparse
}

func (x *Index) planTierMerge(tier int) *Merge {
	merge := &Merge{}
	for _, m := range x.slots {
		if m != nil && !m.isMerging && m.getTier() == tier && len(merge.inputs) < maxMergeInputs {
			merge.addInput(m)
		}
	}
	return merge
}

func (m *Merge) addInput(input *member) {
	input.isMerging = true
	m.members, m.inputs = append(m.members, input), append(m.inputs, input.snapshot)
}

// GetInputBytes returns the total size of the input segments.
func (m *Merge) GetInputBytes() int {
	byteCount := 0
	for _, input := range m.inputs {
		byteCount += input.segment.GetSize()
	}
	return byteCount
}

// Run builds the merged segment on the heap. It may run concurrently with any use of the Index. A
// damaged input causes a *segment.CorruptionError.
func (m *Merge) Run() error { return m.RunWith(segment.Merge) }

// RunWith is Run with a function that has the results of segment.Merge.
func (m *Merge) RunWith(mergeSegments func([]segment.MergeInput) (*segment.Segment, [][]uint32, error)) error {
	inputs := make([]segment.MergeInput, len(m.inputs))
	for i, input := range m.inputs {
		inputs[i] = segment.MergeInput{Segment: input.segment, Deleted: input.deleted, Scorer: m.scorer}
		for document := 0; m.GetAudienceKey != nil && document < len(input.ordinals); document++ {
			inputs[i].AudienceKeys = append(inputs[i].AudienceKeys, m.GetAudienceKey(input.ordinals[document]))
		}
	}
	merged, numbers, err := mergeSegments(inputs)
	if err != nil {
		return err
	}
	ordinals := make([]Ordinal, merged.GetDocumentCount())
	for i, input := range m.inputs {
		for document, number := range numbers[i] {
			if number != segment.NoDocument {
				ordinals[number] = input.ordinals[document]
			}
		}
	}
	m.output, m.numbers = newMember(merged, ordinals), numbers
	return nil
}

// FinishMerge replaces the inputs of merge by its output, with the deletes made since PlanMerge. If
// Run failed or was not called, or an input was removed by RemoveSegment, it only releases the inputs.
func (x *Index) FinishMerge(merge *Merge) {
	output := merge.output
	for _, m := range merge.members {
		m.isMerging = false
		if m.isCorrupt {
			output = nil
		}
	}
	if output == nil {
		return
	}
	for i, m := range merge.members {
		for _, document := range m.deleted[len(merge.inputs[i].deleted):] {
			output.deleteDocument(merge.numbers[i][document])
		}
		output.unmappedReadCount.Add(m.unmappedReadCount.Load())
		x.detachMember(m)
	}
	if output.live.Documents == 0 {
		return
	}
	x.attachMember(output)
	for document, ordinal := range output.ordinals {
		if output.isLive(uint32(document)) {
			x.setLocation(ordinal, output.slot, uint32(document))
		}
	}
}
