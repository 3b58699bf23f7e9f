package cli

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Huge pages would fill the absent blocks of the index cache.
func TestHeapRangeExcludesOtherAnonymousMemory(t *testing.T) {
	allocated := make([]byte, 16<<20)
	mapped, err := unix.Mmap(-1, 0, 1<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	require.NoError(t, err)
	start, end := findHeapRange()
	isInRange := func(data []byte) bool { return reflect.ValueOf(data).Pointer()-start < end-start }
	require.True(t, isInRange(allocated))
	require.False(t, isInRange(mapped))
	require.NoError(t, unix.Munmap(mapped))
}
