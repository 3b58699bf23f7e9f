package search

import (
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/queryplan"
)

// An element of pb.StatisticsTable.Terms has the high bits of the term's hash, and then the codes of its title and chunk frequencies.
// A code is the exponent and the first 7 bits of the mantissa of a float32 that is at least 1.
const (
	frequencyCodeBits  = 12
	maxFrequencyCode   = 1<<frequencyCodeBits - 1
	frequencyCodesMask = 1<<(2*frequencyCodeBits) - 1
	droppedFloatBits   = 16
	unitFrequencyCode  = 0x3f80
)

func hashTableTerm(term []byte, seed uint64) uint64 {
	return xxh3.HashSeed(term, seed) &^ frequencyCodesMask
}

// encodeFrequency rounds down, by less than 1%.
func encodeFrequency(frequency float64) uint64 {
	return min(uint64(math.Float32bits(float32(max(frequency, 1)))>>droppedFloatBits)-unitFrequencyCode, maxFrequencyCode)
}

func decodeFrequency(code uint64) uint64 {
	return uint64(math.Float32frombits(uint32(code&maxFrequencyCode+unitFrequencyCode) << droppedFloatBits))
}

// LookUpStatistics returns the statistics of q in table.
func LookUpStatistics(q *queryplan.Plan, table *pb.StatisticsTable) Statistics {
	frequencies := slices.Repeat([]uint64{table.RareFrequency}, 2*q.ScoredCount)
	statistics := Statistics{
		DocumentCount: table.DocumentCount, TitleTokenCount: table.TitleTokenCount, ChunkCount: table.ChunkCount, ChunkTokenCount: table.ChunkTokenCount,
		TitleFrequencies: frequencies[:q.ScoredCount:q.ScoredCount], ChunkFrequencies: frequencies[q.ScoredCount:],
	}
	for i := range q.ScoredCount {
		hash := hashTableTerm(q.Terms[i].Text, table.HashSeed)
		if index, _ := slices.BinarySearch(table.Terms, hash); index < len(table.Terms) && table.Terms[index]&^frequencyCodesMask == hash {
			statistics.TitleFrequencies[i] = decodeFrequency(table.Terms[index] >> frequencyCodeBits)
			statistics.ChunkFrequencies[i] = decodeFrequency(table.Terms[index])
		}
		// An estimate, above all RareFrequency, can exceed the total.
		statistics.TitleFrequencies[i] = min(statistics.TitleFrequencies[i], table.DocumentCount)
		statistics.ChunkFrequencies[i] = min(statistics.ChunkFrequencies[i], table.ChunkCount)
	}
	return statistics
}

// EncodeTableStatistics returns the statistics of q in table as a message without an expansion. listsTerms is that of pb.SearchRequest.
func EncodeTableStatistics(q *queryplan.Plan, table *pb.StatisticsTable, listsTerms bool) *pb.Statistics {
	encoded := LookUpStatistics(q, table).Encode()
	if encoded.TableId = table.Id; listsTerms {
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
