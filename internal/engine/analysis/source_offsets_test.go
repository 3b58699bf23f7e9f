package analysis

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSourceOffsetsEqualOneOffsetForEachByte(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 200 {
		const textBytes = 5
		offsets, expected, offset := sourceOffsets{end: textBytes}, []uint32{}, uint32(100)
		for range 50 {
			offset += []uint32{0, 1, 1, 1, 2, ^uint32(0)}[random.IntN(6)]
			for range []int{0, 1, 1, 1, 2, 3}[random.IntN(6)] {
				expected = append(expected, offset)
			}
			offsets.extendTo(textBytes+uint32(len(expected)), offset)
		}
		for i, offset := range expected {
			require.Equal(t, offset, offsets.getOffset(textBytes+uint32(i)))
		}
	}
}
