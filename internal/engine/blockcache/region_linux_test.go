package blockcache

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

// readMappingFlags returns the VmFlags of the mapping that contains data.
func readMappingFlags(t *testing.T, data []byte) []string {
	content, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	address, isInMapping := uintptr(unsafe.Pointer(&data[0])), false
	for line := range strings.Lines(string(content)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err == nil {
			isInMapping = start <= address && address < end
		} else if flags, found := strings.CutPrefix(line, "VmFlags:"); found && isInMapping {
			return strings.Fields(flags)
		}
	}
	return nil
}

func TestNewRegionForbidsHugePages(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	for _, size := range []int{64 << 10, 4 * hugePageSize} {
		r, err := reserveRegion(size, os.Getpagesize())
		require.NoError(t, err)
		require.Contains(t, readMappingFlags(t, r.data), "nh", "size=%d", size)
		require.NoError(t, r.unmap())
	}
}
