package segment

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKernelsListEqualBucketEnds(t *testing.T) {
	random, data := rand.New(rand.NewPCG(8, 8)), make([]byte, maxListedBits/8+kernelPadding)
	for range 300 {
		for i, oneShare := 0, random.Float64(); i < len(data); i++ {
			if data[i] = byte(random.Uint32()); random.Float64() < oneShare {
				data[i] = 0xff
			} else if i%64 < 16 {
				data[i] = 0
			}
		}
		count, firstBit := random.IntN(maxListedBuckets), random.Uint64N(8)
		expected, actual := make([]uint16, count), make([]uint16, count, count+kernelPadding)
		isComplete := listBucketEndsPortable(expected, data, uint(firstBit))
		requireEqual := func(listedCount int) {
			require.Equal(t, isComplete, listedCount >= count)
			if isComplete {
				require.Equal(t, expected, actual)
			}
			clear(actual)
		}
		if hasAVX2AndBMI2 {
			requireEqual(listBucketEndsAVX2(actual, &data[0], firstBit, &bitsByRank))
		}
		if hasAVX512VBMI2 {
			requireEqual(listBucketEndsAVX512(actual, &data[0], firstBit, &bitOffsets))
		}
	}
}

func TestKernelsWithoutAVX512(t *testing.T) {
	defer func(previous bool) { hasAVX512VBMI2 = previous }(hasAVX512VBMI2)
	hasAVX512VBMI2 = false
	t.Run("intersector", TestIntersectorSelectsThePresentPositions)
	t.Run("selection", TestSelectionByBitmapEqualsAFilter)
	t.Run("chunks", TestChunkKernelsEqualPortableVersions)
	t.Run("levels", TestKernelsEqualPortableVersions)
	t.Run("list", TestPositionListEqualsSlice)
	t.Run("chunks", TestBuilderMatchesNaiveIndex)
}
