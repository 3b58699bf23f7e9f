//go:build !race

package generation

import (
	"encoding/binary"
	"errors"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// The limit on address space fails mmap with ENOMEM, as vm.max_map_count does. A child process sets it.
func TestFileThatCannotBeMappedIsKeptAndTheErrorNamesTheLimit(t *testing.T) {
	const childVariable, contentBytes = "GENSWITCH_TEST_MAP_LIMIT", 4 << 30
	if os.Getenv(childVariable) == "" {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	f := newFixture(t)
	f.buildSmallGeneration()
	f.index.Close()
	path := f.listFiles()[0]
	// The content is a hole, and only the trailer is valid.
	trailer := binary.LittleEndian.AppendUint64(make([]byte, contentBytes/4096*4), contentBytes)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt(binary.LittleEndian.AppendUint64(trailer, xxh3.Hash(trailer)), contentBytes)
	require.NoError(t, errors.Join(err, file.Close()))
	process, err := procfs.Self()
	require.NoError(t, err)
	status, err := process.NewStatus()
	require.NoError(t, err)
	limitBytes := status.VmSize + contentBytes/2
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_AS, &syscall.Rlimit{Cur: limitBytes, Max: limitBytes}))
	_, err = f.indexer.Open(storetest.Partition, f.peers, f.catalog, 0, newSettings(false))
	if !errors.Is(err, syscall.ENOMEM) || !strings.Contains(err.Error(), "vm.max_map_count") || len(f.listFiles()) != 1 {
		t.Fatalf("error = %v with files %v, expected ENOMEM, the name of the sysctl, and %s", err, f.listFiles(), path)
	}
}
