package statefile

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncDirectory makes the creations, renames and removals in directory durable.
func SyncDirectory(filesystem vfs.FS, directory string) error {
	handle, err := filesystem.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close())
}

// CreateDirectory durably creates directory and its missing ancestors.
func CreateDirectory(filesystem vfs.FS, directory string) error {
	parent := filesystem.PathDir(directory)
	if _, err := filesystem.Stat(parent); errors.Is(err, fs.ErrNotExist) && parent != directory {
		if err := CreateDirectory(filesystem, parent); err != nil {
			return err
		}
	}
	if err := filesystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return SyncDirectory(filesystem, parent)
}
