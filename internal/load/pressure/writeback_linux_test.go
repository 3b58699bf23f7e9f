package pressure

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyUnsupportedWritebackIsIgnored(t *testing.T) {
	require.NoError(t, convertWritebackError(unix.ENOSYS))
	require.NoError(t, convertWritebackError(unix.EOPNOTSUPP))
	require.ErrorIs(t, convertWritebackError(unix.EIO), unix.EIO)
}
