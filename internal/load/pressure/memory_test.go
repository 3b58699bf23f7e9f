package pressure

import (
	"os"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestMemoryLimitBoundsTheBudgetCoreCount(t *testing.T) {
	const version2Mount = "/ /sys/fs/cgroup rw shared:9 - cgroup2 cgroup2 rw"
	for _, test := range []struct {
		membership, mount, path, limit string
		expectedCount                  int
	}{
		{"0::/a/b", version2Mount, "sys/fs/cgroup/a/b/memory.max", "max", 16},
		{"0::/a/b", version2Mount, "sys/fs/cgroup/a/b/memory.max", "1073741824", 4},
		{"0::/a/b", version2Mount, "sys/fs/cgroup/a/memory.max", "1000", 1},
		{"0::/a/b", version2Mount, "sys/fs/cgroup/a/memory.high", "536870912", 2},
		{"0::/", "/ /cgroup rw shared:4 - cgroup2 - rw", "cgroup/memory.max", "536870912", 2},
		{"0::/", version2Mount, "sys/fs/cgroup/memory.max", "536870912", 2},
		{"0::/a/b", `/a /my\040groups rw - cgroup2 none rw`, "my groups/b/memory.max", "536870912", 2},
		{"0::/a/b", "/other /mnt rw - cgroup2 none rw", "mnt/memory.max", "536870912", 16},
		{"4:memory:/hidden", "/hidden /sys/fs/cgroup/memory rw - cgroup cgroup rw,memory", "sys/fs/cgroup/memory/memory.limit_in_bytes", "536870912", 2},
		{"4:cpu,memory:/a", "/ /cgroup rw - cgroup cgroup rw,cpu,memory", "cgroup/a/memory.limit_in_bytes", "536870912", 2},
		{"4:memory:/", "/ /cgroup rw - cgroup cgroup rw,memory", "cgroup/memory.limit_in_bytes", "9223372036854771712", 16},
	} {
		root := t.TempDir()
		unusualMounts := "33 24 0:28 / /tmp rw - tmpfs - rw\n34 24 0:29 / /image rw - overlay  rw,lowerdir=" + strings.Repeat("/layer:", 10_000) + "\n"
		require.NoError(t, os.CopyFS(root, fstest.MapFS{
			"proc/meminfo":        {Data: []byte("MemTotal: 4194304 kB\n")},
			"proc/self/cgroup":    {Data: []byte(test.membership + "\n")},
			"proc/self/mountinfo": {Data: []byte(unusualMounts + "35 24 0:30 " + test.mount + "\n")},
			test.path:             {Data: []byte(test.limit + "\n")},
		}))
		require.Equal(t, test.expectedCount, computeBudgetCoreCount(getLowestLimit(findMemoryDomains(root)), 32), "%+v", test)
		require.Equal(t, 1, computeBudgetCoreCount(getLowestLimit(findMemoryDomains(root)), 1))
	}
}

func TestAvailableMemoryIncludesThePageCache(t *testing.T) {
	for membership, files := range map[string]map[string]string{
		"0::/": {
			"proc/self/mountinfo": "35 24 0:30 / /cgroup rw - cgroup2 none rw", "cgroup/memory.max": "1000", "cgroup/memory.current": "900",
			"cgroup/memory.stat": "anon 500\nfile 380\nshmem 50\ninactive_file 300\nactive_file 30",
		},
		"4:memory:/": {
			"proc/self/mountinfo": "35 24 0:30 / /cgroup rw - cgroup cgroup rw,memory", "cgroup/memory.limit_in_bytes": "1000",
			"cgroup/memory.usage_in_bytes": "900", "cgroup/memory.stat": "inactive_file 1\ntotal_inactive_file 300\ntotal_active_file 30",
		},
	} {
		files["proc/self/cgroup"], files["proc/meminfo"] = membership, "MemTotal:   8 kB\nMemFree:   1 kB\nMemAvailable:   3 kB"
		root, tree := t.TempDir(), fstest.MapFS{}
		for path, content := range files {
			tree[path] = &fstest.MapFile{Data: []byte(content + "\n")}
		}
		require.NoError(t, os.CopyFS(root, tree))
		domains := findMemoryDomains(root)
		require.Len(t, domains, 2)
		require.EqualValues(t, 3072, domains[0].readAvailableBytes())
		require.EqualValues(t, 430, domains[1].readAvailableBytes())
		require.EqualValues(t, 1024-minReserveBytes, readUnusedBytes(domains[:1]))
		require.EqualValues(t, 100-minReserveBytes, readUnusedBytes(domains))
	}
}
