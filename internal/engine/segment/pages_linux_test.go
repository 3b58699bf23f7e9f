package segment

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDamageOfEvictedPageIsDetected(t *testing.T) {
	for _, isPrefetched := range []bool{false, true} {
		s, file := openVerifiedSegment(t)
		corruptThroughMapping(t, s, file)
		require.NoError(t, errors.Join(file.Sync(), unix.Madvise(s.file.data, unix.MADV_DONTNEED), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)))
		if isPrefetched {
			s.prefetchAll()
		}
		requireCorruption(t, decodeSegment(s), s, "checksum")
	}
}
