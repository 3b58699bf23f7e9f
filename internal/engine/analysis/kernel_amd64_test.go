package analysis

import "testing"

func TestKernelsWithoutAVX512EqualPortable(t *testing.T) {
	defer func(previous bool) { usesAVX512 = previous }(usesAVX512)
	usesAVX512 = false
	TestListBitIndexesEqualsPortable(t)
	TestProbeBucketsEqualsPortable(t)
}
