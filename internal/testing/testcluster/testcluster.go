// Package testcluster starts clusters of real processes for tests.
package testcluster

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

const (
	startTimeout   = 90 * time.Second
	logTailBytes   = 6 << 10
	raceReportText = "WARNING: DATA RACE"
	// keepVariable names the environment variable that keeps the directories of failed tests.
	keepVariable = "GENSWITCH_KEEP_FAILED"
)

// Start starts a cluster with faults enabled, and destroys it when the test ends. It sets
// config.DataDirectory, and config.Binary if that is empty. The test fails if a process reports a data race, or exits
// by itself while config.OnExit is nil. A failed test prints the end of each log.
func Start(t testing.TB, config localcluster.Config) *localcluster.Cluster {
	t.Helper()
	if config.Binary == "" {
		config.Binary = GetBinary(t)
	}
	config.EnableFaults = true
	config.StartTimeout = startTimeout
	if config.OnExit == nil {
		config.OnExit = func(process *localcluster.Process, err error) {
			t.Errorf("%s exited unexpectedly: %v", process.Name, err)
		}
	}
	config.DataDirectory = CreateDirectory(t)
	cluster, err := localcluster.Start(t.Context(), config)
	if err != nil {
		t.Fatalf("start the cluster: %v", err)
	}
	t.Cleanup(func() {
		for _, process := range cluster.GetProcesses() {
			if err := process.Kill(); err != nil {
				t.Error(err)
			}
		}
		if err := cluster.Stop(); err != nil {
			t.Error(err)
		}
	})
	return cluster
}

// CreateDirectory returns an empty directory for a cluster. When the test ends, it checks the logs
// for data races, prints them if the test failed, and deletes the directory and the nodes' marks.
func CreateDirectory(t testing.TB) string {
	t.Helper()
	directory, err := os.MkdirTemp("", "genswitch-test-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		inspectLogs(t, directory)
		if err := localcluster.RemoveMarks(directory); err != nil {
			t.Error(err)
		}
		if t.Failed() && os.Getenv(keepVariable) != "" {
			t.Logf("kept %s", directory)
		} else if err := os.RemoveAll(directory); err != nil {
			t.Error(err)
		}
	})
	return directory
}

func inspectLogs(t testing.TB, directory string) {
	paths, err := localcluster.ListLogFiles(directory)
	if err != nil {
		t.Error(err)
	}
	logs := make([]string, len(paths))
	for i, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Error(err)
		}
		logs[i] = string(content)
		// The cause is at the start of these reports, which can be longer than the printed tail.
		for _, marker := range []string{raceReportText, "\npanic: ", "\nfatal error: "} {
			if start := strings.Index(logs[i], marker); start >= 0 {
				t.Errorf("%s:\n%s", path, logs[i][start:min(len(content), start+logTailBytes)])
			}
		}
	}
	if t.Failed() {
		for i, log := range logs {
			t.Logf("end of %s:\n%s", paths[i], log[max(0, len(log)-logTailBytes):])
		}
	}
}
