package segment

const (
	vectorLength = 16
	// With these widths, a byte has the bits of at most two pairs of values, and a shifted pair fits in 64 bits.
	minPackedWidth, maxPackedWidth = 4, 28
)

// packingPlan moves the 8 pairs of a vector of values to their bytes.
type packingPlan struct {
	// sources has, for the even pairs and for the odd ones, the source of each byte in masks. Those of the odd pairs
	// count from the previous vector, whose last pair ends in the first byte.
	sources [2][64]byte
	masks   [2]uint64
	shifts  [8]byte
}

// packingPlans is indexed by the width, and by the offset of the first value in its byte.
var packingPlans = func() (plans [maxPackedWidth + 1][8]packingPlan) {
	for width := minPackedWidth; width <= maxPackedWidth; width++ {
		for offset := range plans[width] {
			plan := &plans[width][offset]
			for pair := range plan.shifts {
				start := offset + 2*width*pair
				plan.shifts[pair] = byte(start % 8)
				for index := start / 8; 8*index < start+2*width; index++ {
					plan.sources[pair%2][index] = byte(64*(pair%2) + 8*pair + index - start/8)
					plan.masks[pair%2] |= 1 << index
				}
			}
			if offset > 0 {
				plan.sources[1][0], plan.masks[1] = plan.sources[1][2*width]-64, plan.masks[1]|1
			}
		}
	}
	return plans
}()

// The AVX-512 kernels take a positive multiple of vectorLength values.
//
//go:noescape
func setBucketBitsAVX512(buckets *byte, positions []uint32, width uint)

//go:noescape
func putValuesAVX512(buffer *byte, values []uint32, width uint, plan *packingPlan, pending uint64)

//go:noescape
func setBucketBitsBMI2(buckets *byte, positions []uint32, width uint)

// setBucketBits requires at least one position, buckets that are 0, and one more word than they need.
func setBucketBits(buckets []byte, positions []uint32, width uint) {
	if !canCollectWithAVX2 {
		setBucketBitsPortable(buckets, positions, width)
		return
	}
	last := len(positions) - 1
	_ = buckets[(uint(positions[last])>>width+uint(last))/8|7+wordSize]
	if !canCollectWithAVX512 || len(positions) < vectorLength || width >= 32 {
		setBucketBitsBMI2(&buckets[0], positions, width)
		return
	}
	setBucketBitsAVX512(&buckets[0], positions[:len(positions)&^(vectorLength-1)], width)
	for i := len(positions) &^ (vectorLength - 1); i < len(positions); i++ {
		bit := uint(positions[i])>>(width&31) + uint(i)
		buckets[bit/8] |= 1 << (bit % 8)
	}
}

//go:noescape
func putValuesBMI2(buffer *byte, values []uint32, width, bitCount uint, pending uint64)

// putValues requires a buffer from reserve.
func (s bitStream) putValues(buffer []byte, values []uint32, width uint) {
	if count := uint(len(values)) &^ (vectorLength - 1); canCollectWithAVX512 && count > 0 && width >= minPackedWidth && width <= maxPackedWidth {
		putValuesAVX512(&buffer[s.bitCount/8], values[:count], width, &packingPlans[width][s.bitCount%8], s.pending)
		s.bitCount, values = s.bitCount+count*width, values[count:]
		s.pending = uint64(buffer[s.bitCount/8])
	}
	if hasFastPDEP && 2*width <= maxRunBits {
		putValuesBMI2(&buffer[0], values, width, s.bitCount, s.pending)
	} else {
		s.putValuesPortable(buffer, values, width)
	}
}
