package localcluster

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeRunsInItsCgroupsUntilTheClusterStops(t *testing.T) {
	cluster := &Cluster{Directory: t.TempDir(), config: Config{NodeLimits: NodeLimits{MemoryMiB: 64, ReadsPerSecond: 500}}}
	node := &Process{Name: "node1", DataDirectory: filepath.Join(cluster.Directory, "node1")}
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	if err := cluster.limitNode(node); err != nil {
		require.ErrorContains(t, err, "limits for a node need")
		t.Skip(err)
	}
	memoryDirectory, diskDirectory := node.Cgroup.memoryDirectory, node.Cgroup.diskDirectory
	argv := node.Cgroup.wrapCommand([]string{"cat", "/proc/self/cgroup", memoryDirectory + "/memory.limit_in_bytes", diskDirectory + "/blkio.throttle.read_iops_device"})
	output, err := exec.CommandContext(t.Context(), argv[0], argv[1:]...).Output()
	require.NoError(t, err)
	for _, expected := range []string{`:memory:.*-node1\n`, `:blkio:.*-node1\n`, `\n67108864\n`, `\n\d+:\d+ 500\n`} {
		require.Regexp(t, expected, string(output))
	}
	_, err = node.Cgroup.ReadCounters()
	require.NoError(t, err)
	require.NoError(t, cluster.Stop())
	require.NoDirExists(t, memoryDirectory)
	require.NoDirExists(t, diskDirectory)
}

func TestCgroupCountersSumTheReadsOfAllDisks(t *testing.T) {
	directory := t.TempDir()
	for name, content := range map[string]string{
		"blkio.throttle.io_serviced":      "8:0 Read 3\n8:0 Write 50\n8:0 Total 53\n8:16 Read 4\n8:16 Total 4\nTotal 57\n",
		"blkio.throttle.io_service_bytes": "8:0 Read 4096\n8:0 Write 1\nTotal 4097\n",
		"memory.oom_control":              "oom_kill_disable 1\nunder_oom 0\noom_kill 2\n",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	counters, err := (&Cgroup{directory, directory}).ReadCounters()
	require.NoError(t, err)
	require.Equal(t, CgroupCounters{ReadCount: 7, ReadBytes: 4096, OutOfMemoryKillCount: 2}, counters)
}
