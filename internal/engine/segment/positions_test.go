package segment

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// generatePositions returns clusters of increasing positions.
func generatePositions(random *rand.Rand, positionCount uint32) (positions []uint32) {
	for range 1 + random.IntN(4) {
		start := random.Uint32N(positionCount)
		size := 1 + random.Uint32N(positionCount-start)>>random.IntN(20)
		for range 1 + random.IntN(1<<random.IntN(12)) {
			positions = append(positions, start+random.Uint32N(size))
		}
	}
	slices.Sort(positions)
	return slices.Compact(positions)
}

func TestPositionListEqualsSlice(t *testing.T) {
	random := rand.New(rand.NewPCG(6, 6))
	for range 1000 {
		positionCount := 1 + random.Uint32N(maxPositionCount)>>random.IntN(31)
		positions := generatePositions(random, positionCount)
		var w bitWriter
		w.appendPositionList(positions, positionCount)
		w.appendBytes(slices.Repeat([]byte{byte(random.Uint32())}, kernelPadding))
		list := newPositionList(slices.Clip(w.getBytes()), uint32(len(positions)), positionCount)
		list.pages = new(pageSet)
		drawLimit := func() uint32 {
			return [...]uint32{0, positionCount, random.Uint32N(positionCount),
				positions[random.IntN(len(positions))] + random.Uint32N(2)}[random.IntN(4)]
		}
		probes, buckets := make([]uint32, 100), make([]uint32, 100)
		for i := range probes {
			probes[i] = min(drawLimit(), positionCount-1)
			buckets[i] = probes[i] >> list.lowWidth
		}
		slices.Sort(probes)
		probes = slices.Compact(probes)
		expected := slices.DeleteFunc(slices.Clone(probes), func(probe uint32) bool { return !slices.Contains(positions, probe) })
		common := make([]uint32, len(probes))
		common = common[:intersectPortable(common, probes, positions)]
		for _, actual := range [][]uint32{common, list.seekPositions(slices.Clone(probes)), new(Intersector).SelectPresent(&list, probes)} {
			if !slices.Equal(actual, expected) {
				t.Fatalf("present positions=%v, expected %v", actual, expected)
			}
		}
		portableCounts, decoded := slices.Clone(buckets), make([]uint32, len(positions))
		list.countBefore(buckets)
		list.countBeforePortable(portableCounts)
		if list.decodePositionsPortable(decoded, 0, 0); !slices.Equal(portableCounts, buckets) || !slices.Equal(decoded, positions) {
			t.Fatalf("portable kernels: counts=%v, positions=%v, expected %v and %v", portableCounts, decoded, buckets, positions)
		}
		for range 50 {
			start, end := drawLimit(), drawLimit()
			if end < start {
				end = min(start+random.Uint32N(3), positionCount)
			}
			first, _ := slices.BinarySearch(positions, start)
			last, _ := slices.BinarySearch(positions, end)
			actual, hasPosition := list.AppendRange([]uint32{7}, start, end), list.HasPositionIn(start, end)
			if actual[0] != 7 || !slices.Equal(actual[1:], positions[first:last]) || hasPosition != (first < last) {
				t.Fatalf("start=%d, end=%d: positions=%v, hasPosition=%t, expected 7 and %v", start, end, actual, hasPosition,
					positions[first:last])
			}
		}
	}
}

func TestFaultInAKernelIsAnError(t *testing.T) {
	path := writeTemporaryFile(t, encodeFile(t, Entry{"org", buildSmallSegment(t)}))
	_, entries, err := OpenFile(path)
	require.NoError(t, err)
	s := entries[0].Segment
	requireCorruption(t, s.Read(func() error {
		var postings Postings
		postings.Reset(s, 0)
		require.NoError(t, os.Truncate(path, 0))
		postings.decodePositions(make([]uint32, 1, 1+kernelPadding), 0, 0)
		return errors.New("decoding a truncated file has caused no fault")
	}), s, "invalid memory address")
}
