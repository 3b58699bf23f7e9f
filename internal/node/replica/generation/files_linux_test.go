//go:build !race

package generation

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// The limit on address space fails mmap with ENOMEM, as vm.max_map_count does. A child process sets it.
func TestFileThatCannotBeMappedIsKeptAndTheErrorNamesTheLimit(t *testing.T) {
	const childVariable, limitBytes = "GENSWITCH_TEST_MAP_LIMIT", 1 << 38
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
	f.generation.Close()
	path := f.listFiles()[0]
	require.NoError(t, os.Truncate(path, limitBytes))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_AS, &syscall.Rlimit{Cur: limitBytes, Max: limitBytes}))
	_, err := f.indexer.Open(storetest.Partition, f.peers, f.catalog, 0, newSettings(false))
	if !errors.Is(err, syscall.ENOMEM) || !strings.Contains(err.Error(), "vm.max_map_count") || len(f.listFiles()) != 1 {
		t.Fatalf("error = %v with files %v, expected ENOMEM, the name of the sysctl, and %s", err, f.listFiles(), path)
	}
}
