package segment

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/engine/blockcache"
)

// The probes range from one in each bucket to one in thousands, and the buckets from empty ones to those of over maxListedBits positions.
func TestIntersectorSelectsThePresentPositions(t *testing.T) {
	random, cache := rand.New(rand.NewPCG(7, 7)), blockcache.NewWithBlockSize(1)
	var intersector Intersector
	for step := range 400 {
		positionCount := 1 + random.Uint32N(maxPositionCount)>>random.IntN(31)
		positions := generatePositions(random, positionCount)
		if step%100 == 0 {
			positionCount, positions = 1<<24, nil
			for position := range uint32(3 * maxListedBits) {
				positions = append(positions, position)
			}
		}
		var w bitWriter
		w.appendPositionList(positions, positionCount)
		w.appendBytes(slices.Repeat([]byte{byte(random.Uint32())}, kernelPadding))
		resident, blocks := newPositionList(w.getBytes(), uint32(len(positions)), positionCount), openContent(t, cache, w.getBytes())
		paged := newPositionList(blocks.GetContent(), uint32(len(positions)), positionCount)
		paged.blocks = blocks
		var probes, expected []uint32
		maxStep := uint64(1) << (resident.lowWidth + random.Uint32N(12)) >> 4
		for probe := uint64(positions[random.IntN(len(positions))/2]); probe < uint64(positionCount) && len(probes) < 700; probe += 1 + random.Uint64N(maxStep+1) {
			index, isPresent := slices.BinarySearch(positions, uint32(probe))
			if index < len(positions) && uint64(positions[index]) < probe+maxStep && random.IntN(2) == 0 {
				probe, isPresent = uint64(positions[index]), true
			}
			if probes = append(probes, uint32(probe)); isPresent {
				expected = append(expected, uint32(probe))
			}
		}
		cache.SetLimit(0)
		cache.SetLimit(math.MaxInt64)
		for _, list := range []*PositionList{&resident, &paged} {
			require.Equal(t, expected, intersector.SelectPresent(list, slices.Clone(probes)), "step=%d", step)
		}
		batch, lowestBits := probes[:min(len(probes), probeBatchSize)], getLowestBits(resident.lowWidth)
		intersector.seekBuckets(&resident, batch)
		present, undecided := resident.matchLowBits(batch, intersector.indexes[:], lowestBits)
		portablePresent, portableUndecided := resident.matchLowBitsPortable(batch, intersector.indexes[:], lowestBits)
		require.Equal(t, [...]uint64{portablePresent, portableUndecided}, [...]uint64{present, undecided}, "step=%d", step)
		require.NoError(t, blocks.ReleaseAddresses())
	}
}
