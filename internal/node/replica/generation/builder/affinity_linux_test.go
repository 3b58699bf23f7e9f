package builder

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestEachCoreHasOneHolder(t *testing.T) {
	var allowed unix.CPUSet
	allowed.Set(3)
	allowed.Set(9)
	prefix := "@" + rand.Text()
	for _, expected := range []int{9, 3} {
		core, lock, err := lockFreeCore(prefix, &allowed, 5)
		require.NoError(t, err)
		require.Equal(t, expected, core)
		t.Cleanup(func() { require.NoError(t, unix.Close(lock)) })
	}
	_, _, err := lockFreeCore(prefix, &allowed, 5)
	require.ErrorIs(t, err, unix.EADDRINUSE)
}

func TestWorkerThatGetsNoCPUIsReleased(t *testing.T) {
	processID := startTestWorker(t).processID
	pinUntilStarved(t.Context(), processID)
	var expected, actual unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &expected))
	require.NoError(t, unix.SchedGetaffinity(processID, &actual))
	require.Equal(t, expected, actual)
}

func TestNodesOnTheSameCoresDivideThem(t *testing.T) {
	namePrefix := "@" + rand.Text()
	var allowed, other unix.CPUSet
	for core := range 8 {
		allowed.Set(core)
		other.Set(8 + core)
	}
	for _, expected := range []int{8, 4, 3, 2} {
		_, descriptor, err := lockFreeCore(namePrefix, &allowed, 0)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, unix.Close(descriptor)) })
		require.Equal(t, expected, computeCoreShare(namePrefix, &allowed))
		require.Equal(t, 8, computeCoreShare(namePrefix, &other))
	}
}
