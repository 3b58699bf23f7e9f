package simulator

import (
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const diskBytes = 1 << 40

// filesystem is the real one without what differs between machines. A lock ends with its process.
type filesystem struct{ vfs.FS }

func (f filesystem) List(directory string) ([]string, error) {
	names, err := f.FS.List(directory)
	slices.Sort(names)
	return names, err
}

func (filesystem) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: diskBytes / 2, TotalBytes: diskBytes, UsedBytes: diskBytes / 2}, nil
}

func (f filesystem) Lock(name string) (io.Closer, error) {
	lock, err := f.FS.Lock(name)
	if err != nil {
		return nil, err
	}
	return closerFunc(getExecution().closeAtExit(lock.Close)), nil
}

type closerFunc func() error

func (f closerFunc) Close() error { return f() }
