package main

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// The argument "node" ends the flags, so the child process runs this test too.
func TestNodeStartsWithBoundedMallocArenas(t *testing.T) {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		// Unlike os.Environ, this is the environment that the C library has read.
		environment, err := os.ReadFile("/proc/self/environ")
		require.NoError(t, err)
		fmt.Println(string(environment))
		return
	}
	for operatorSetting, expected := range map[string]string{"LANG=C": "MALLOC_ARENA_MAX=2", "MALLOC_ARENA_MAX=7": "MALLOC_ARENA_MAX=7"} {
		command := exec.CommandContext(t.Context(), os.Args[0], "node")
		command.Env = []string{operatorSetting}
		output, err := command.Output()
		require.NoError(t, err)
		require.Contains(t, string(output), expected)
		require.Contains(t, string(output), "MALLOC_MMAP_THRESHOLD_=")
	}
}
