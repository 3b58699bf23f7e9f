package node

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"testing"
)

// A crash can follow the record that drops a generation of a lost history, whose ID exceeds the last one of the restored disks.
func TestStartDeletesFilesOfLostGeneration(t *testing.T) {
	c := startCluster(t, 1)
	var path string
	c.nodes[0].restartWith(func(dataDirectory string) error {
		path = filepath.Join(dataDirectory, stateName, replicasName, "segments", fmt.Sprint(c.getHomePartition().ID), fmt.Sprint(math.MaxInt64))
		return os.MkdirAll(path, 0o700)
	})
	c.waitUntil(func() error {
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			return errors.Join(err, fmt.Errorf("%s still exists", path))
		}
		return nil
	})
}
