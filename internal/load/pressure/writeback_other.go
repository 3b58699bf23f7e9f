//go:build !linux

package pressure

import "github.com/cockroachdb/pebble/v2/vfs"

func writeBackRange(vfs.File, int64, int64) error { return nil }
