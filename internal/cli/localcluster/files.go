package localcluster

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Names of the entries of a cluster's directory.
const (
	ManifestFileName         = "cluster.json"
	CredentialsDirectoryName = "credentials"
	layoutFileName           = "layout.json"
	lockFileName             = "lock"
	logDirectoryName         = "logs"
)

const layoutVersion = 1

// ErrDirectoryInUse means that another process runs the cluster in the same directory.
var ErrDirectoryInUse = errors.New("another process already runs the cluster in this directory")

// Layout is the shape of a cluster. It is fixed when the directory is first used.
type Layout struct {
	Version        int            `json:"version"`
	NodeCount      int            `json:"nodes"`
	RouterCount    int            `json:"routers"`
	PartitionCount int            `json:"partitions"`
	SplitOrgs      map[string]int `json:"split_orgs,omitempty"`
	BasePort       int            `json:"base_port"`
	// ReservesPorts is set if BasePort was chosen by ReservePorts.
	ReservesPorts bool `json:"reserves_ports"`
	// Initialized is set once `init` has succeeded. It then never runs again, even on empty disks.
	Initialized bool `json:"initialized"`
}

// Manifest is the content of cluster.json: the cluster as it was when it first answered.
type Manifest struct {
	Token   string           `json:"token"`
	Routers []ManifestRouter `json:"routers"`
	Nodes   []ManifestNode   `json:"nodes"`
}

// ManifestRouter describes one router process.
type ManifestRouter struct {
	URL  string   `json:"url"`
	PID  int      `json:"pid"`
	Argv []string `json:"argv"`
}

// ManifestNode describes one node process.
type ManifestNode struct {
	Address       string   `json:"address"`
	DataDirectory string   `json:"data_dir"`
	PID           int      `json:"pid"`
	Argv          []string `json:"argv"`
}

// ReadManifest reads cluster.json from a cluster's directory.
func ReadManifest(directory string) (*Manifest, error) {
	manifest := &Manifest{}
	if err := readJSON(filepath.Join(directory, ManifestFileName), manifest); err != nil {
		return nil, err
	}
	return manifest, nil
}

// GetRouterURLs returns the base URL of each router.
func (m *Manifest) GetRouterURLs() []string {
	urls := make([]string, len(m.Routers))
	for i, router := range m.Routers {
		urls[i] = router.URL
	}
	return urls
}

func readLayout(directory string) (Layout, error) {
	var layout Layout
	path := filepath.Join(directory, layoutFileName)
	if err := readJSON(path, &layout); err != nil {
		return Layout{}, err
	}
	if layout.Version != layoutVersion {
		return Layout{}, fmt.Errorf("%s has version %d, expected %d", path, layout.Version, layoutVersion)
	}
	if layout.NodeCount < 1 || layout.RouterCount < 1 || layout.BasePort < 1 {
		return Layout{}, fmt.Errorf("%s: nodes, routers and base_port must be positive", path)
	}
	return layout, nil
}

func readJSON(path string, value any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, value); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	return nil
}

func writeJSON(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return replaceFile(path, bytes.NewReader(append(content, '\n')), 0o600)
}

// copyExecutable replaces destination by renaming, so processes that run the old file continue.
func copyExecutable(source, destination string) error {
	file, err := os.Open(source)
	if err != nil {
		return err
	}
	return errors.Join(replaceFile(destination, file, 0o700), file.Close())
}

// replaceFile writes a file atomically and durably.
func replaceFile(path string, content io.Reader, mode os.FileMode) error {
	temporary, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+"-*")
	if err != nil {
		return err
	}
	_, err = io.Copy(temporary, content)
	if err = errors.Join(err, temporary.Chmod(mode), temporary.Sync(), temporary.Close()); err == nil {
		err = os.Rename(temporary.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(temporary.Name()))
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// lockDirectory takes the directory's exclusive lock, which the kernel releases if this process dies.
func lockDirectory(directory string) (unlock func() error, err error) {
	file, err := os.OpenFile(filepath.Join(directory, lockFileName), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrDirectoryInUse
		}
		return nil, errors.Join(fmt.Errorf("lock %s: %w", directory, err), file.Close())
	}
	// Closing alone would leave the lock with any child that is between fork and exec.
	return func() error { return errors.Join(unix.Flock(int(file.Fd()), unix.LOCK_UN), file.Close()) }, nil
}

// ListLogFiles returns the paths of the process logs of the cluster in directory.
func ListLogFiles(directory string) ([]string, error) {
	paths, err := fs.Glob(os.DirFS(directory), logDirectoryName+"/*.log")
	for i, path := range paths {
		paths[i] = filepath.Join(directory, path)
	}
	return paths, err
}
