package segment

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/engine/blockcache"
)

// generatePositions returns clusters of increasing positions.
func generatePositions(random *rand.Rand, positionCount uint32) (positions []uint32) {
	for range 1 + random.IntN(4) {
		start := random.Uint32N(positionCount)
		size := 1 + random.Uint32N(positionCount-start)>>random.IntN(20)
		for range 1 + random.IntN(1<<(random.IntN(12)+5*random.IntN(2))) {
			positions = append(positions, start+random.Uint32N(size))
		}
	}
	slices.Sort(positions)
	return slices.Compact(positions)
}

// openContent returns a file of cache with the given content.
func openContent(t *testing.T, cache *blockcache.Cache, content []byte) *blockcache.File {
	file, err := cache.OpenFile(writeTemporaryFile(t, addChecksums(t, content)))
	require.NoError(t, err)
	return file
}

func addChecksums(t *testing.T, content []byte) []byte {
	var output bytes.Buffer
	writer := blockcache.NewWriter(&output)
	_, err := writer.Write(content)
	require.NoError(t, errors.Join(err, writer.Finish()))
	return output.Bytes()
}

func TestPositionListEqualsSlice(t *testing.T) {
	random := rand.New(rand.NewPCG(6, 6))
	cache := blockcache.NewWithBlockSize(1)
	evictAll := func() {
		cache.SetLimit(0)
		cache.SetLimit(math.MaxInt64)
	}
	for range 1000 {
		positionCount := 1 + random.Uint32N(maxPositionCount)>>random.IntN(31)
		positions := generatePositions(random, positionCount)
		var w bitWriter
		w.appendPositionList(positions, positionCount)
		w.appendBytes(slices.Repeat([]byte{byte(random.Uint32())}, kernelPadding))
		blocks := openContent(t, cache, w.getBytes())
		list := newPositionList(blocks.GetContent(), uint32(len(positions)), positionCount)
		list.blocks = blocks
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
		if actual := new(Intersector).SelectPresent(&list, probes); !slices.Equal(actual, expected) {
			t.Fatalf("present positions=%v, expected %v", actual, expected)
		}
		blocks.Require(list.data)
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
			evictAll()
			actual := list.AppendRange([]uint32{7}, start, end)
			evictAll()
			hasPosition := list.HasPositionIn(start, end)
			if actual[0] != 7 || !slices.Equal(actual[1:], positions[first:last]) || hasPosition != (first < last) {
				t.Fatalf("start=%d, end=%d: positions=%v, hasPosition=%t, expected 7 and %v", start, end, actual, hasPosition,
					positions[first:last])
			}
		}
		require.NoError(t, blocks.ReleaseAddresses())
	}
}

func TestFaultInAKernelIsAnError(t *testing.T) {
	path := writeTemporaryFile(t, encodeFile(t, Entry{"org", buildSmallSegment(t)}))
	file, entries, err := OpenFile(blockcache.New(), path)
	require.NoError(t, err)
	s := entries[0].Segment
	require.ErrorContains(t, s.Read(func() error {
		var postings Postings
		postings.Reset(s, 0)
		require.NoError(t, file.Release())
		postings.decodePositions(make([]uint32, 1, 1+kernelPadding), 0, 0)
		return errors.New("decoding a released file has caused no fault")
	}), "invalid memory address")
}
