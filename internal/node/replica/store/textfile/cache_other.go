//go:build !linux

package textfile

import "github.com/cockroachdb/pebble/v2/vfs"

func evictPages(vfs.File) error { return nil }
