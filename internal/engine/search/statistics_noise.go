package search

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/queryplan"
)

// journal/score-noise.md has the measurements behind these.
const (
	// The range of a term's offset is minOffsetRange, and twice that from minWideRangeDocuments.
	minOffsetRange, minWideRangeDocuments = 8, 1024
	// A term in at most maxHiddenCount documents is rare whatever its offset is: in the user's own, and in one that they cannot read.
	maxHiddenCount = 2
	// offsetUnit is the resolution of an offset. The counts of a table have fractions, which a whole offset would not cover.
	offsetUnit = 1.0 / (1 << 16)
	// The significant bits that rounding keeps. Every document changes the totals, so their steps are coarser.
	frequencyBits, totalBits = 3, 2
	// The mean lengths in an organization with so few documents that one would decide them.
	defaultTitleLength, defaultChunkLength = 6.0, 96.0
	// In a small organization even stop words are rare. So without a table, a rare term of up to maxShortTermBytes has twice
	// the frequency of a longer one. Its noise has shortTermFlag.
	maxShortTermBytes = 4
	shortTermFlag     = 1 << 31
)

// NoiseKey decides the offsets that hide one document in the statistics of an organization.
type NoiseKey [sha256.Size]byte

// DeriveNoiseKey takes pb.Generation.StatisticsSecret. The offsets that a user finds in their own organization say nothing of another's.
func DeriveNoiseKey(secret []byte, org string) NoiseKey {
	return sha256.Sum256(append(append(make([]byte, 0, 128), secret...), org...))
}

func (k *NoiseKey) getHashSeed() uint64 { return binary.LittleEndian.Uint64(k[:]) }

func hashTerm(term []byte, seed uint64) uint64 { return xxh3.HashSeed(term, seed) &^ maxFrequencyCode }

// documentCountHash stands for the number of documents. No term has it.
const documentCountHash = 1

// computeNoise returns the random bits for a result of hashTerm.
func (k *NoiseKey) computeNoise(hash uint64) uint32 {
	input := *k
	binary.LittleEndian.PutUint64(input[:], hash)
	sum := sha256.Sum256(input[:])
	return binary.LittleEndian.Uint32(sum[:]) &^ shortTermFlag
}

// ListNoise returns pb.Statistics.Noise for q.
func (k *NoiseKey) ListNoise(q *queryplan.Plan) []uint32 {
	noise := append(make([]uint32, 0, 1+q.ScoredCount), k.computeNoise(documentCountHash))
	for i := range q.ScoredCount {
		if noise = append(noise, k.computeNoise(hashTerm(q.Terms[i].Text, k.getHashSeed()))); len(q.Terms[i].Text) <= maxShortTermBytes {
			noise[1+i] |= shortTermFlag
		}
	}
	return noise
}

// estimator turns the numbers of documents in a sample into those that scores use.
//
// A user who adds documents with a term until its score changes learns the sum of its count and its offset, and no more. The offset is uniform,
// so the sums with and without one document differ in distribution by 1/offsetRange. It never changes, or repeated probes would average it away.
// A wider range adds only a higher bit to it, so probing an organization at two sizes reveals no more than probing it at the smaller one.
type estimator struct {
	// offsetRange is a power of 2.
	offsetRange float64
	// scale is the ratio of the organization's documents to the sample's.
	scale float64
}

// addOffset returns count plus a value within half of offsetRange of 0, and whether that sum is too low to be used.
func (e estimator) addOffset(count float64, noise uint32) (sum float64, isRare bool) {
	sum = count + float64(float64(noise%uint32(e.offsetRange/offsetUnit))*offsetUnit) - e.offsetRange/2
	return sum, sum < maxHiddenCount+e.offsetRange/2
}

func (e estimator) estimateFrequency(count float64, noise uint32) uint64 {
	sum, isRare := e.addOffset(count, noise)
	if isRare {
		sum = e.offsetRange / minOffsetRange * float64(1+noise/shortTermFlag)
	}
	return uint64(roundToStep(sum*e.scale, frequencyBits))
}

// roundToStep returns the middle of the interval of the numbers that share the bitCount highest bits of value. With 2, that is 10 for 8 up to 12.
func roundToStep(value float64, bitCount int) float64 {
	const mantissaBits = 52
	half := uint64(1) << (mantissaBits - bitCount)
	return math.Float64frombits(math.Float64bits(value)&^(2*half-1) | half)
}

// estimateTotals returns the totals that scores use, from the exact ones of a sample. Since frequencies count documents, ChunkCount equals DocumentCount.
func estimateTotals(sample Statistics, scale float64, noise uint32) (Statistics, estimator) {
	e := estimator{minOffsetRange, scale}
	documentCount, isRare := e.addOffset(float64(sample.DocumentCount), noise)
	titleLength, chunkLength := defaultTitleLength, defaultChunkLength
	if isRare {
		documentCount = maxHiddenCount + e.offsetRange/2
	} else {
		// Without a minimum, the only title among empty ones would show its length.
		titleLength = roundToStep(max(float64(sample.TitleTokenCount)/float64(sample.DocumentCount), 1), totalBits)
		chunkLength = roundToStep(max(float64(sample.ChunkTokenCount)/float64(max(sample.ChunkCount, 1)), 1), totalBits)
	}
	// A sample of at most half the documents hides as many by omitting them.
	if documentCount >= minWideRangeDocuments && scale < 2 {
		e.offsetRange *= 2
	}
	count := math.Floor(roundToStep(documentCount*scale, totalBits))
	return Statistics{
		DocumentCount: uint64(count), TitleTokenCount: uint64(count * titleLength), ChunkCount: uint64(count), ChunkTokenCount: uint64(count * chunkLength),
	}, e
}

// ApplyNoise replaces the exact counts in s, which must cover the whole organization, with those that scores use. It does nothing without s.Noise.
func ApplyNoise(s *pb.Statistics) {
	if len(s.Noise) != 1+len(s.ChunkFrequencies) {
		return
	}
	totals, e := estimateTotals(DecodeStatistics(s), 1, s.Noise[0])
	s.DocumentCount, s.TitleTokenCount, s.ChunkCount, s.ChunkTokenCount = totals.DocumentCount, totals.TitleTokenCount, totals.ChunkCount, totals.ChunkTokenCount
	frequencies := slices.Clone(s.ChunkFrequencies)
	for i, count := range frequencies {
		frequencies[i] = min(e.estimateFrequency(float64(count), s.Noise[1+i]), s.DocumentCount)
	}
	s.TitleFrequencies, s.ChunkFrequencies, s.Noise, s.HasNoise = frequencies, frequencies, nil, true
}
