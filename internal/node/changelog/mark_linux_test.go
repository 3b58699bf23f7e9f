package changelog

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOpenReportsFullMarkDirectory(t *testing.T) {
	config := Config{NodeID: 1, FS: vfs.NewMem(), Directory: "/log", MarkDirectory: t.TempDir(), OnFatalError: func(error) {}}
	if err := os.Symlink("/dev/full", getMarkPath(config.MarkDirectory, config.NodeID)); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(config); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Open returned %v, expected ENOSPC", err)
	}
}
