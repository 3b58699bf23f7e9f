package pressure

import (
	"os"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestMemoryLimitBoundsTheBudgetCoreCount(t *testing.T) {
	for _, test := range []struct {
		membership, path, limit string
		expectedCount           int
	}{
		{"0::/a/b", "a/b/memory.max", "max", 16},
		{"0::/a/b", "a/b/memory.max", "1073741824", 4},
		{"0::/a/b", "a/memory.max", "1000", 1},
		{"4:memory:/hidden", "memory/memory.limit_in_bytes", "536870912", 2},
		{"4:memory:/", "memory/memory.limit_in_bytes", "9223372036854771712", 16},
	} {
		root := t.TempDir()
		require.NoError(t, os.CopyFS(root, fstest.MapFS{
			"proc/meminfo":               {Data: []byte("MemTotal: 4194304 kB\n")},
			"proc/self/cgroup":           {Data: []byte(test.membership + "\n")},
			"sys/fs/cgroup/" + test.path: {Data: []byte(test.limit + "\n")},
		}))
		require.Equal(t, test.expectedCount, computeBudgetCoreCount(root, 32), "%+v", test)
		require.Equal(t, 1, computeBudgetCoreCount(root, 1))
	}
}
