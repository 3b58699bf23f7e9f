package transport

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/internal/base/statefile"
)

// ClusterIDFileName is the file of a credentials directory that names their cluster, in 16 hexadecimal digits. It holds no secret.
const ClusterIDFileName = "cluster-id"

// ErrNoClusterID means that credentials have no ClusterIDFileName.
var ErrNoClusterID = errors.New("the credentials name no cluster")

// GetClusterIDPath returns the path of the credentials' ClusterIDFileName.
func (c *Credentials) GetClusterIDPath() string { return filepath.Join(c.directory, ClusterIDFileName) }

// ReadClusterID reads the file at each call, since it can appear while a process runs.
func (c *Credentials) ReadClusterID() (uint64, error) {
	path := c.GetClusterIDPath()
	text, err := readTrimmedText(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, fmt.Errorf("%w: %s does not exist; run `genswitch init` for a new cluster, or copy that file from the credentials of one of its nodes",
			ErrNoClusterID, path)
	} else if err != nil {
		return 0, err
	}
	clusterID, err := strconv.ParseUint(text, 16, 64)
	if err != nil || len(text) != 16 || clusterID == 0 {
		return 0, fmt.Errorf("%s holds %.40q, expected a cluster ID of 16 hexadecimal digits", path, text)
	}
	c.hasReadClusterID.Store(true)
	return clusterID, nil
}

// CheckClusterID fails if the credentials name another cluster than clusterID, or if their file is unreadable.
func (c *Credentials) CheckClusterID(clusterID uint64) error {
	namedID, err := c.ReadClusterID()
	if errors.Is(err, ErrNoClusterID) {
		return nil
	} else if err == nil && namedID != clusterID {
		return fmt.Errorf("%s names the cluster %016x, but the data belongs to cluster %016x: give each cluster its own credentials directory",
			c.GetClusterIDPath(), namedID, clusterID)
	}
	return err
}

// RecordClusterID creates the file unless it exists. Processes that share the directory may call it concurrently.
func (c *Credentials) RecordClusterID(clusterID uint64) error {
	if _, err := c.ReadClusterID(); errors.Is(err, ErrNoClusterID) {
		if err := createPublicFile(c.GetClusterIDPath(), fmt.Sprintf("%016x\n", clusterID)); err != nil && !errors.Is(err, fs.ErrExist) {
			return fmt.Errorf("%w; routers and empty nodes wait until their credentials have that file: echo %016x > %s", err, clusterID, c.GetClusterIDPath())
		}
	}
	return c.CheckClusterID(clusterID)
}

// createPublicFile is atomic and durable, and fails with fs.ErrExist instead of replacing a file. Everyone may read the
// file, since `init` often runs as another user than the nodes.
func createPublicFile(path, content string) error {
	temporary, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+"-*")
	if err != nil {
		return err
	}
	_, err = temporary.WriteString(content)
	if err = errors.Join(err, temporary.Chmod(0o644), temporary.Sync(), temporary.Close()); err == nil {
		err = os.Link(temporary.Name(), path)
	}
	return errors.Join(err, os.Remove(temporary.Name()), statefile.SyncDirectory(vfs.Default, filepath.Dir(path)))
}
