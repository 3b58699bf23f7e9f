package blockcache

import (
	"math"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func resizeReserve(reserve *PageReserve, targetBytes int64) {
	for reserve.ResizeByOnePage(targetBytes) != 0 {
	}
}

// measureMappedBytes asks the kernel how much of the reserve's regions is in memory.
func measureMappedBytes(t *testing.T, reserve *PageReserve) (byteCount int64) {
	for _, measured := range reserve.regions {
		flags := make([]byte, len(measured.data)/pageSize)
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&measured.data[0])), uintptr(len(measured.data)), uintptr(unsafe.Pointer(&flags[0])))
		require.Zero(t, errno)
		for _, flag := range flags {
			byteCount += int64(flag&1) * int64(pageSize)
		}
	}
	return byteCount
}

func TestReserveFollowsItsTargetAndGivesItsPagesToPreloads(t *testing.T) {
	cache := New()
	reserve := &cache.Reserve
	for _, pageCount := range []int64{3, reserveRegionBytes/hugePageSize + 2, 5} {
		resizeReserve(reserve, pageCount*hugePageSize+1)
		require.Equal(t, pageCount*hugePageSize, reserve.GetSize())
		// The kernel may have reclaimed any page.
		require.LessOrEqual(t, measureMappedBytes(t, reserve), reserve.GetSize())
	}
	f := createFile(t, cache, 3*hugePageSize+5)
	isLoaded, err := f.Preload(nil)
	require.NoError(t, err)
	require.True(t, isLoaded)
	require.NoError(t, f.readRange(0, len(f.expected)))
	require.EqualValues(t, 2*hugePageSize, reserve.GetSize())
	resizeReserve(reserve, -1)
	reserve.Release(math.MaxInt64)
	require.Zero(t, reserve.GetSize())
	require.Empty(t, reserve.regions)
}

// BenchmarkPreloadIntoNewMemory keeps every file in memory, as a build does. Run it with -benchtime 64x.
func BenchmarkPreloadIntoNewMemory(b *testing.B) {
	const size = 16 << 20
	path := createFile(b, New(), size).path
	caches := map[bool]*Cache{false: New(), true: New()}
	resizeReserve(&caches[true].Reserve, int64(b.N)*size)
	durations := map[bool]time.Duration{}
	for range b.N {
		for hasReserve, cache := range caches {
			f, err := cache.OpenFile(path)
			require.NoError(b, err)
			b.Cleanup(func() { require.NoError(b, f.ReleaseAddresses()) })
			start := time.Now()
			_, err = f.Preload(nil)
			durations[hasReserve] += time.Since(start)
			require.NoError(b, err)
		}
	}
	b.ReportMetric(float64(durations[false])/float64(b.N*size), "ns/B")
	b.ReportMetric(float64(durations[true])/float64(b.N*size), "ns/B-with-reserve")
}
