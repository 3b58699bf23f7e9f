package testcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"testing"

	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

// buildDirectory receives the binary. It is set only while RunTests runs.
var buildDirectory string

var buildBinaryOnce = sync.OnceValues(buildBinary)

// RunTests runs a package's tests and then deletes the binary that they built. A package that uses
// testcluster declares: func TestMain(m *testing.M) { os.Exit(testcluster.RunTests(m)) }.
func RunTests(m *testing.M) int {
	var err error
	if buildDirectory, err = os.MkdirTemp("", "genswitch-test-binary-"); err == nil {
		exitCode := m.Run()
		if err = os.RemoveAll(buildDirectory); err == nil {
			return exitCode
		}
	}
	fmt.Fprintln(os.Stderr, err)
	return 1
}

// GetBinary returns the path of genswitch, built once with the tag "faults", and with the race
// detector if the test has it.
func GetBinary(t testing.TB) string {
	t.Helper()
	path, err := buildBinaryOnce()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

func buildBinary() (string, error) {
	if buildDirectory == "" {
		return "", errors.New("TestMain must call testcluster.RunTests")
	}
	moduleRoot, err := findSourceRoot()
	if err != nil {
		return "", err
	}
	// `go test` invalidates a cached result when a directory that the test listed changes. It cannot
	// otherwise know that the result depends on the sources of the binary.
	for _, name := range []string{"client", "cmd", "internal"} {
		if err := filepath.WalkDir(filepath.Join(moduleRoot, name), func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return "", err
		}
	}

	path := filepath.Join(buildDirectory, "genswitch")
	return path, localcluster.BuildFaultBinary(context.Background(), moduleRoot, path, fmt.Sprintf("-race=%t", isRaceDetectorEnabled()))
}

func isRaceDetectorEnabled() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// FindTool skips the test unless GENSWITCH_TEST_TOOLS names the prefix into which .ci/install_tools has installed.
func FindTool(t testing.TB, name string) string {
	prefix := os.Getenv("GENSWITCH_TEST_TOOLS")
	if prefix == "" {
		t.Skip("GENSWITCH_TEST_TOOLS is not set")
	}
	return filepath.Join(prefix, "bin", name)
}
