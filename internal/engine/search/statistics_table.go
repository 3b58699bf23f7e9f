package search

import (
	"math"
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/queryplan"
)

// An element of pb.StatisticsTable.Terms has the high bits of the term's hash, and then the code of its frequency.
// A code is the exponent and the first 7 bits of the mantissa of a float32 that is at least 1.
const (
	maxFrequencyCode  = 1<<12 - 1
	droppedFloatBits  = 16
	unitFrequencyCode = 0x3f80
)

// encodeFrequency is exact for the results of estimateFrequency.
func encodeFrequency(frequency uint64) uint64 {
	return min(uint64(math.Float32bits(float32(max(frequency, 1)))>>droppedFloatBits)-unitFrequencyCode, maxFrequencyCode)
}

func decodeFrequency(code uint64) uint64 {
	return uint64(math.Float32frombits(uint32(code&maxFrequencyCode+unitFrequencyCode) << droppedFloatBits))
}

// LookUpStatistics returns the statistics of q in table.
func LookUpStatistics(q *queryplan.Plan, table *pb.StatisticsTable) Statistics {
	frequencies := slices.Repeat([]uint64{table.RareFrequency}, q.ScoredCount)
	for i := range frequencies {
		hash := hashTerm(q.Terms[i].Text, table.HashSeed)
		if index, _ := slices.BinarySearch(table.Terms, hash); index < len(table.Terms) && table.Terms[index]&^maxFrequencyCode == hash {
			frequencies[i] = min(decodeFrequency(table.Terms[index]), table.DocumentCount)
		}
	}
	return Statistics{
		DocumentCount: table.DocumentCount, TitleTokenCount: table.TitleTokenCount, ChunkCount: table.DocumentCount, ChunkTokenCount: table.ChunkTokenCount,
		TitleFrequencies: frequencies, ChunkFrequencies: frequencies,
	}
}

// EncodeTableStatistics returns the statistics of q in table as a message without an expansion. listsTerms is that of pb.SearchRequest.
func EncodeTableStatistics(q *queryplan.Plan, table *pb.StatisticsTable, listsTerms bool) *pb.Statistics {
	encoded := LookUpStatistics(q, table).Encode()
	if encoded.TableId, encoded.HasNoise = table.Id, true; listsTerms {
		encoded.Terms = ListScoredTerms(q)
	}
	return encoded
}

// ListScoredTerms returns the term of each element of the frequencies in Statistics.
func ListScoredTerms(q *queryplan.Plan) [][]byte {
	terms := make([][]byte, q.ScoredCount)
	for i := range terms {
		terms[i] = q.Terms[i].Text
	}
	return terms
}
